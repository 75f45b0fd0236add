export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);
export const sentence = (text) => capital(text).replace(/\.?$/, ".");
export const count = (number) => Math.round(number).toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const takesNoPayments = ({ title }) =>
  `${title} was restored from a backup or was long switched off, and takes no payments just now.`;

const formatter = (options) => new Intl.DateTimeFormat("en-GB", options).format;

export const clock = formatter({ timeStyle: "short" });
export const clockToSecond = formatter({ timeStyle: "medium" });
export const day = formatter({ weekday: "long", day: "numeric", month: "long" });
const yearOf = (time) => new Date(time).getFullYear();
/** A day, with its year unless that is the present one. */
export const dayWithin = (time, now) => (yearOf(time) === yearOf(now) ? day(time) : `${day(time)} ${yearOf(time)}`);
export const moment = formatter({ dateStyle: "medium", timeStyle: "short" });

export function span(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  if (seconds < 90) return `${seconds} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}
