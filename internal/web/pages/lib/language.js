// The pages are written in English, and the tag `t` on a template gives the same in the member's language. Each language is a
// module in /languages, which maps "Pay {0}" to its own text. A Go test holds it to the texts that the pages use.

/** To add one, write its module and list it here. */
export const languages = { en: "English", ar: "العربية" };

function choose() {
  if (location.pathname === "/console") return "en"; // Its words are the runbook's.
  const wanted = [localStorage.getItem("language"), ...navigator.languages.map((tag) => tag.split("-")[0])];
  return wanted.find((tag) => Object.hasOwn(languages, tag)) ?? "en";
}

export const language = choose();

export function setLanguage(tag) {
  localStorage.setItem("language", tag);
  location.reload();
}

const english = { locale: "en-GB", direction: "ltr", texts: {}, reasons: {} };
export const { locale, direction, texts, reasons } =
  language === "en" ? english : await import(`/languages/${language}.js`);

// An amount or an address would otherwise be reordered by the right-to-left text around it.
const isolate = (value) => (direction === "rtl" ? `\u2068${value}\u2069` : value);

/** Spaces at either end are kept, and are no part of the text to translate. */
export function t(pieces, ...values) {
  const [, before, text, after] = /^( *)(.*?)( *)$/.exec(
    pieces.reduce((text, piece, i) => `${text}{${i - 1}}${piece}`),
  );
  return before + (texts[text] ?? text).replace(/\{(\d)\}/g, (_, i) => isolate(values[i])) + after;
}

/** A node speaks English, so its reasons are translated by their codes. */
export const reasonFor = (code, inEnglish) => reasons[code] ?? inEnglish;

const isDigit = (point) => /\p{Nd}/u.test(String.fromCodePoint(point));

/** Unicode lays out each script's digits from zero to nine, though two scripts' may adjoin. */
export function latinDigits(text) {
  return text.replace(/\p{Nd}/gu, (digit) => {
    let before = 0;
    while (isDigit(digit.codePointAt(0) - before - 1)) before++;
    return before % 10;
  });
}
