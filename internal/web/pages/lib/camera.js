// @ts-check

import { h } from "/lib/dom.js";
import { poll } from "/lib/wait.js";
import { t } from "/lib/words.js";

const betweenFrames = 100;
// A code that is held still may be missed in a few frames.
const framesUntilGone = 10;

export const viewfinder = () => /** @type {HTMLVideoElement} */ (h("video.viewfinder", { playsinline: true, "aria-label": t("Camera") }));

/**
 * Calls `found` whenever a code comes into view. The camera is on until the signal aborts.
 *
 * @param {HTMLVideoElement} view
 * @param {(text: string) => void} found
 * @param {AbortSignal} signal
 */
export async function readCodes(view, found, signal) {
  const { BarcodeDetector } = await import("/third_party/qr.js"); // Most pages never need it.
  const stream = await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment", width: 1280 } });
  const stop = () => stream.getTracks().forEach((track) => track.stop());
  if (signal.aborted) return stop();
  signal.addEventListener("abort", stop);
  view.muted = true;
  view.srcObject = stream;
  view.play().catch(console.debug);
  const detector = new BarcodeDetector({ formats: ["qr_code"] });
  let [last, missed] = ["", 0];
  await poll(signal, betweenFrames, async () => {
    const [seen] = await detector.detect(view);
    missed = seen ? 0 : missed + 1;
    if (missed === framesUntilGone) last = "";
    if (seen && seen.rawValue !== last && !signal.aborted) found((last = seen.rawValue));
  });
}
