// The pieces that screens are made of.

import { h, svg } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import * as money from "/lib/money.js";
import { t, told, typedCode } from "/lib/words.js";
import { encode } from "/third_party/uqr.js";

export function heading(title, back = "#") {
  return h("div.heading", h("a.back", { href: back, "aria-label": t("Back") }, icon("back")), h("h1", title));
}

export function field(label, attributes, hint) {
  const isLeftToRight = attributes.class || attributes.inputmode || attributes.type === "tel"; // codes and numbers
  const input = h("input", { autocomplete: "off", dir: isLeftToRight && "ltr", ...attributes });
  return h("label.field", h("span", label), input, hint && h("small", hint));
}

export function amountField(value) {
  return field(t("Amount in {currency}", { currency: money.code() }), {
    name: "amount",
    class: "figure",
    inputmode: "decimal",
    placeholder: money.typed(0),
    required: true,
    value: value && money.retyped(value),
  });
}

export function choice(label, name, options, chosen) {
  const option = ([value, text]) => h("option", { value, selected: value === chosen }, text);
  return h("label.field", h("span", label), h("select", { name }, options.map(option)));
}

/** A form that runs one submission at a time, and shows what it throws. */
export function form(submit, ...children) {
  const complaint = h("p.complaint", { role: "alert" });
  const element = h("form.stack", children.slice(0, -1), complaint, children.at(-1));
  element.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (element.ariaBusy === "true") return;
    element.ariaBusy = "true";
    complaint.textContent = "";
    try {
      const fields = Object.fromEntries(new FormData(element));
      for (const { name, value } of element.querySelectorAll("input:is(.code, .pin, [type=tel])")) fields[name] = typedCode(value);
      await submit(fields);
    } catch (error) {
      complaint.textContent = error.message;
    }
    element.ariaBusy = "false";
  });
  return element;
}

export function figure(amount) {
  return h("p.figure", money.digits(amount), " ", h("small", money.code()));
}

/** A memo, with a till's reference set back. It cannot reorder the text around it. */
export function memoText(memo) {
  const [, words, reference] = /^(.*?)(#[0-9a-f]{8})?$/s.exec(memo);
  return h("bdi.memo", memoWords(words), reference && h("small.reference", reference));
}

/** Wallets read each other's memos about a mistaken payment, so the ledger has those in English. */
export function memoWords(memo) {
  const [, isRequest, part, sum, reference] = /^(?:(Paid by mistake\. Please return)|Returned as asked:(?: ([\d.]+) of)?) ([\d.]+ [A-Z]+)\. Ref ([\da-f-]+)$/.exec(memo) ?? [];
  if (!sum) return memo;
  const values = { amount: told(sum), reference };
  if (part) return t("Returned as asked: {part} of {amount}. Ref {reference}", { ...values, part: told(part) });
  return isRequest ? t("Paid by mistake. Please return {amount}. Ref {reference}", values) : t("Returned as asked: {amount}. Ref {reference}", values);
}

/** A list of [term, value], leaving out those with no value. A term may have been kept `inEnglish`. */
export function facts(...pairs) {
  return h(
    "dl.facts",
    pairs.map(([term, value]) => value && h("div", h("dt", t(term)), h("dd", /#[0-9a-f]{8}$/.test(value) ? memoText(value) : h("bdi", value)))),
  );
}

/** The tone is good, wait, bad or plain. Colour never speaks alone. */
export const badge = (tone, text) => h(`span.badge.${tone}`, text);

const signs = { good: "check", wait: "clock", bad: "alert", plain: "info" };

export const note = (tone, ...text) => h(`div.note.${tone}`, icon(signs[tone]), h("p", text));

export function verdict(tone, title, ...details) {
  return h(`div.verdict.${tone}`, h("span.disc", icon(signs[tone])), h("h2", title), details);
}

/** Always dark on white: not every camera reads an inverted code. */
export function qrImage(text) {
  const { data, size } = encode(text, { ecc: "M", border: 4 });
  const squares = data.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : "")));
  return svg(
    "svg",
    { viewBox: `0 0 ${size} ${size}`, "aria-hidden": "true" },
    svg("path", { d: squares.join("") }),
  );
}

export const qr = (link, label) => h("a.qr", { href: link, target: "_blank", "aria-label": label }, qrImage(link));

export function copyButton(label, text) {
  async function onclick({ currentTarget: button }) {
    const copied = navigator.clipboard.writeText(text);
    button.textContent = await copied.then(
      () => t("Copied"),
      () => t("This browser would not copy it"),
    );
  }
  return h("button.quiet", { type: "button", "aria-live": "polite", onclick }, label);
}
