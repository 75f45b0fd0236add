// @ts-check
// Words, numbers and times in the reader's language. A text's English is its key in a catalogue, so each is written
// whole, as a literal, with named placeholders. The Go package `language` lists the texts and checks the catalogues.

import { contained } from "/lib/dom.js";

/**
 * @typedef {Record<string, any>} Values
 * @typedef {{ tag: string, locale: string, direction: string, by_model?: boolean, wallet?: Values, node?: Values }} Catalogue
 */

/** The node lists its languages in the page itself, so English costs no request. */
export const chooser = /** @type {HTMLSelectElement} */ (document.querySelector("#language"));
/** Officers work in English, as the manual and the command line do. */
export const isTranslated = location.pathname !== "/console";
const offered = new Set(isTranslated ? Array.from(chooser?.options ?? [], ({ value }) => value) : []);

/** @type {Catalogue} */
const english = { tag: "en", locale: "en-GB", direction: "ltr" };

/** @param {string} tag */
export async function fetchCatalogue(tag) {
  if (tag === english.tag) return english;
  const response = await fetch(`/languages/${tag}.json`, { signal: AbortSignal.timeout(10_000) });
  if (!response.ok) throw new Error(response.statusText);
  return /** @type {Catalogue} */ (await response.json());
}

// A browser that blocks storage throws here, and the page must live to say so.
const chosen = await (async () => localStorage.getItem("language"))().catch(console.debug);
const wishes = [chosen ?? "", ...navigator.languages].flatMap((tag) => [tag, tag.split("-")[0]]);
const wanted = wishes.map((tag) => tag.toLowerCase()).find((tag) => offered.has(tag)) ?? english.tag;

// A worker keeps only the catalogues that are asked of it.
navigator.serviceWorker?.addEventListener("controllerchange", () => fetchCatalogue(wanted).catch(console.debug));

export const language = await fetchCatalogue(wanted).catch(() => english);

const isRightToLeft = language.direction === "rtl";
const texts = new Map(Object.entries(language.wallet ?? {}));
const nodeTexts = new Map(Object.entries(language.node ?? {}));

// Direction

const rightToLeft = /[\u0590-\u08ff\u200f\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

/** Keeps a text and its neighbours from reordering each other, as <bdi> does for an element. */
export const isolate = (/** @type {string} */ text) => (isRightToLeft || rightToLeft.test(text) ? `\u2068${contained(text)}\u2069` : text);

/** Has a phrase run in the language's direction, whatever it begins with. */
export const directed = (/** @type {string} */ text) => (isRightToLeft ? `\u200f${text}` : text);

// Numbers

const numbers = new Intl.NumberFormat(language.locale);
const ownDigits = Array.from("0123456789", (digit) => /\p{Nd}/u.exec(numbers.format(Number(digit)))?.[0] ?? digit);
const { group = ",", decimal } = Object.fromEntries(numbers.formatToParts(1234567.5).map(({ type, value }) => [type, value]));

export const localDigits = (/** @type {string} */ text) => text.replace(/\d/g, (digit) => ownDigits[Number(digit)]);
/** Rewrites "1,234.56" in the language's digits and separators. */
export const localNumber = (/** @type {string} */ text) => localDigits(text.replace(/[,.]/g, (mark) => (mark === "," ? group : decimal)));
export const count = (/** @type {number} */ number) => numbers.format(Math.round(number));

/** Sets phrases apart. Beside Arabic digits, a dot would read as a zero. */
export const dot = /[٠۰]/.test(ownDigits[0]) ? " | " : " · ";
/** @param {any[]} parts of which the empty ones are dropped */
export const dotted = (...parts) => directed(parts.filter(Boolean).map(isolate).join(dot));

/** Unicode lays out each script's digits from zero to nine, though two scripts' may adjoin. */
export function zeroOf(/** @type {string} */ digit) {
  const point = Number(digit.codePointAt(0));
  let before = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint(point - before - 1))) before++;
  return point - (before % 10);
}

export const latinDigits = (/** @type {string} */ text) => text.replace(/\p{Nd}/gu, (digit) => String(Number(digit.codePointAt(0)) - zeroOf(digit)));
export const latinNumber = (/** @type {string} */ text) => latinDigits(text).replace(/[٫．]/g, ".").replace(/[٬،，]/g, ",");
/** An address, a code or a PIN is the same from any keyboard, and when it is copied from a sentence. */
export const typedCode = (/** @type {string} */ text) => latinDigits(text).replace(/\p{Bidi_Control}/gu, "");

// The pages' own texts

/**
 * @param {string} text
 * @param {string | undefined} translation
 * @param {Values} values
 */
function fill(text, translation, values) {
  /** @param {unknown} value */
  const shown = (value) => (value instanceof Node ? value : isolate(typeof value === "number" ? localDigits(String(value)) : String(value)));
  const pieces = (translation ? directed(translation) : text).split(/\{(\w+)\}/);
  return pieces.map((piece, i) => (i % 2 ? shown(values[piece] ?? "") : piece));
}

/** @type {(text: string, translation: string | undefined, values: Values) => string} */
function say(text, translation, values) {
  const said = fill(text, translation, values).join("");
  return translation || !isRightToLeft ? said : isolate(said);
}

/** Translates a text, and puts the values in place of its placeholders. */
export const t = (/** @type {string} */ text, values = {}) => say(text, texts.get(text), values);

/** Like t, for a text whose values include elements. It returns children. */
export const rich = (/** @type {string} */ text, values = {}) => fill(text, texts.get(text), values);

/** Marks a text that is saved or exported in English, and is passed to t only to be shown. */
export const inEnglish = (/** @type {string} */ text) => text;

const pluralRules = new Intl.PluralRules(language.locale);

/**
 * Like t, for a text that depends on a number. That is its {count}, and `other` is its key.
 *
 * @type {(number: number, one: string, other: string, values?: Values) => string}
 */
export function plural(number, one, other, values) {
  const forms = texts.get(other);
  return say(number === 1 ? one : other, forms?.[pluralRules.select(number)] ?? forms?.other, { ...values, count: count(number) });
}

// What a node says

/** @type {{ text: string, names: string[], form: RegExp }[] | undefined} */
let patterns;

/** @param {string} text */
function patternOf(text) {
  const pieces = text.split(/\{(\w+)\}/);
  const source = pieces.map((piece, i) => (i % 2 ? "(.+?)" : piece.replace(/[^\w\s]/g, "\\$&"))).join("");
  return { text, names: pieces.filter((_, i) => i % 2), form: new RegExp(`^${source}$`, "s") };
}

/**
 * @param {string} said
 * @returns {string | undefined}
 */
function translationOf(said) {
  if (language === english) return undefined;
  const [, number, currency = ""] = /^(\d+(?:\.\d+)?)( [A-Z]+)?$/.exec(said) ?? [];
  if (number) return directed(isolate(localDigits(decimal === "," ? number : number.replace(".", decimal))) + currency);
  if (nodeTexts.has(said)) return directed(nodeTexts.get(said));
  patterns ??= [...nodeTexts.keys()].filter((text) => text.includes("{")).sort((a, b) => b.length - a.length).map(patternOf);
  for (const { text, names, form } of patterns) {
    const [whole, ...found] = form.exec(said) ?? [];
    // Quotation marks hold a user's own words.
    const values = found.map((value, i) => [names[i], value.startsWith('"') ? value : (translationOf(value) ?? value)]);
    if (whole) return say(text, nodeTexts.get(text), Object.fromEntries(values));
  }
  return undefined;
}

/** A node speaks English. This finds its words in the catalogue, or else leaves them as they are. */
export const told = (/** @type {string} */ said) => translationOf(said) ?? (said && isRightToLeft ? isolate(said) : said);

export const capital = (/** @type {string} */ text) => text.charAt(0).toUpperCase() + text.slice(1);

/** Like told, with a capital and a full stop. */
export function sentence(/** @type {string} */ said) {
  const words = capital(translationOf(said) ?? said);
  return /\p{Sentence_Terminal}\u2069*$/u.test(words) ? words : t("{sentence}.", { sentence: words });
}

/** A member's name is her own, but a node names the treasury. */
export const accountName = (/** @type {string | undefined} */ name, address = "") => (name && address.includes("-0-") ? t("Treasury") : name);

/** @param {{ title: string }} region */
export const takesNoPayments = ({ title }) =>
  t("{island} was restored from a backup or was long switched off, and takes no payments just now.", { island: title });

// Times

const formatter = (/** @type {Intl.DateTimeFormatOptions} */ options) => new Intl.DateTimeFormat(language.locale, options).format;

export const clock = formatter({ timeStyle: "short" });
export const clockToSecond = formatter({ timeStyle: "medium" });
export const day = formatter({ weekday: "long", day: "numeric", month: "long" });
const yearOf = formatter({ year: "numeric" });
/** A day, with its year unless that is the present one. */
export const dayWithin = (/** @type {number} */ time, /** @type {number} */ now) => (yearOf(time) === yearOf(now) ? day(time) : `${day(time)} ${yearOf(time)}`);
export const moment = formatter({ dateStyle: "medium", timeStyle: "short" });

/** @param {number} milliseconds */
export function span(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  if (seconds < 90) return t("{number} s", { number: seconds });
  if (seconds < 90 * 60) return t("{number} min", { number: Math.round(seconds / 60) });
  if (seconds < 48 * 3600) return t("{number} h", { number: Math.round(seconds / 3600) });
  return plural(Math.round(seconds / 86400), "{count} day", "{count} days");
}
