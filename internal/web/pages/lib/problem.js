
import { sentence } from "/lib/words.js";

/** Whether the region considered a request and said no, for good or for now. */
export const declined = (problem) => ["refused", "not_now"].includes(problem?.answer);

/**
 * Whether an order that got this answer may have been carried out. That holds for "busy" too: a browser repeats a request
 * whose connection breaks, and the page hears only the repeat's answer. A node that declines has looked for the receipt.
 */
export const inconclusive = (problem) => ["unknown", "busy"].includes(problem?.answer);

/** One of the four answers: refused, not_now, busy or unknown. */
export class Problem extends Error {
  /** Set if another copy of the request may have been carried out, whatever became of this one. */
  doubt = false;

  constructor({ answer, code, detail, receipt, earlier, corrected, retry_after: retryAfter }) {
    super(sentence(detail));
    Object.assign(this, { answer, code, detail, receipt, earlier, corrected, retryAfter });
  }
}
