// @ts-check
// The rule is that of Currency.Parse in Go. charter/testdata/amounts.json holds both to it.

// Each gives the whole part, and the fraction. Thousands are set apart only in threes, and never by the fraction's mark.
const forms = [
  /^(\d*)(?:[.,](\d*))?$/,
  /^([1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d*))?$/,
  /^([1-9]\d{0,2}(?:\.\d{3})+)(?:,(\d*))?$/,
  /^([1-9]\d{0,2}(?:[\p{Zs}'’]\d{3})+)(?:[.,](\d*))?$/u,
];
const thousandOrFraction = /^[1-9]\d{0,2}[.,]\d{3}$/;

/** @param {string} number */
const digitsOf = (number) => number.replace(/\D/g, "");

/**
 * Returns minor units. It never rounds, and refuses what can mean two things.
 *
 * @param {string} text
 * @param {{ code: string, decimals: number }} currency
 * @param {string} example an amount that is rightly written
 */
export function readAmount(text, { code, decimals }, example) {
  /** @param {string} cause */
  const refusal = (cause, advice = `such as ${example}`) => new Error(`“${text.trim()}” ${cause}. Write an amount ${advice}.`);
  let number = withoutCode(text.trim().toUpperCase(), code.toUpperCase()).trim();
  if (/^[-−]/.test(number)) throw refusal("is below zero");
  if (thousandOrFraction.test(number)) {
    const hasComma = number.includes(",");
    if (hasComma && decimals === 0) number = digitsOf(number);
    else if (hasComma || decimals < 3)
      throw refusal("is ambiguous", `such as ${digitsOf(number)} for thousands, or else with a point and at most ${decimals} decimals`);
  }
  const [, whole = "", fraction = ""] = forms.map((form) => form.exec(number)).find(Boolean) ?? [];
  if (!(whole + fraction)) throw refusal(`is not an amount of ${code}`);
  if (fraction.length > decimals) throw refusal("has too many decimals");
  const amount = Number(digitsOf(whole) + fraction.padEnd(decimals, "0"));
  if (!Number.isSafeInteger(amount)) throw refusal("is too large");
  return amount;
}

/**
 * @param {string} text
 * @param {string} code
 */
function withoutCode(text, code) {
  if (text.endsWith(code)) return text.slice(0, -code.length);
  return text.startsWith(code) ? text.slice(code.length) : text;
}
