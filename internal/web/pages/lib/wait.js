export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** Runs step again and again until it returns true or the signal aborts. A step that throws is run again too. */
export async function poll(signal, milliseconds, step) {
  while (!signal?.aborted) {
    if ((await step().catch(console.debug)) === true) return;
    await sleep(milliseconds);
  }
}
