// What the pages use that the last browsers of many cheap phones lack.

AbortSignal.any ??= (signals) => {
  const any = new AbortController();
  for (const signal of signals) {
    if (signal.aborted) any.abort();
    signal.addEventListener("abort", () => any.abort(), { signal: any.signal });
  }
  return any.signal;
};

Array.prototype.toSorted ??= function (compare) {
  return [...this].sort(compare);
};

Array.prototype.toReversed ??= function () {
  return [...this].reverse();
};
