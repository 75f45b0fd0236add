// @ts-check
// A member claims the account that was brought in for her. Her letter's secret never leaves this screen.

import { deviceKey, offerAccount, recoveredOnly } from "/lib/device.js";
import { h } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import { formatClaim, prove } from "/lib/letters.js";
import { copyButton, field, form, heading, note, qrImage } from "/lib/parts.js";
import { go, link } from "/lib/router.js";
import { rich, t } from "/lib/words.js";

/** @typedef {{ network: any, page: string }} App */

/** The proof is kept in the screen's address, so that it outlasts a reload in the queue. @param {App} app @param {{ address?: string, proof?: string }} query @param {AbortSignal} signal */
export async function claim(app, { address, proof }, signal) {
  const key = await deviceKey(app.network, app.page);
  return address && proof ? showClaim(app, key, { address, proof }, signal) : askForLetter(app, key, address);
}

/** @param {App} app @param {{ id: string }} key @param {string} [known] */
function askForLetter({ network }, key, known) {
  /** @param {Record<string, string>} fields */
  async function sign(fields) {
    const account = await network.find(fields.address.trim());
    if (account.region !== network.here) return location.assign(`${account.region.doors[0]}/wallet${link("claim", { address: fields.address.trim() })}`);
    const proof = await prove(account, fields.secret, key.id);
    const { address } = await network.here.ask(`/v1/payees/${encodeURIComponent(fields.address.trim())}`);
    go("claim", { address, proof });
  }
  const typed = { class: "code", required: true, autocapitalize: "none", spellcheck: "false" };
  return [
    heading(t("Claim your account")),
    h(
      "section.card",
      form(
        sign,
        field(t("Account"), { ...typed, name: "address", value: known, placeholder: `${network.here.name}-1042-7kq2` }, t("As your letter gives it.")),
        field(t("Secret"), { ...typed, name: "secret" }, t("Type it yourself, and show it to nobody.")),
        note("plain", t("The account's key will be kept in this browser only. Do not use a private window, or clear this site's data.")),
        h("button", t("Continue")),
      ),
    ),
  ];
}

/** @param {App} app @param {{ id: string }} key @param {{ address: string, proof: string }} claimed @param {AbortSignal} signal */
function showClaim(app, key, { address, proof }, signal) {
  const code = formatClaim({ address, key: key.id, proof });
  const wasHandedOver = recoveredOnly(app.network, app.page);
  const fits = async (/** @type {unknown} */ key, /** @type {string} */ found) => found === address && wasHandedOver(key, found);
  return [
    heading(t("Claim your account")),
    h("p", t("Show this code to a registrar, with proof of who you are. Keep your letter to yourself.")),
    offerAccount({ ...app, fits, waiting: h("p.aside", t("Waiting for a registrar to give {address} to this device…", { address })) }, key, signal),
    h(
      "section.card.stack.centred",
      h("div.qr", { role: "img", "aria-label": t("Code for the registrar") }, qrImage(code)),
      h("p", rich("Check code {code}", { code: h("b.code", fingerprint(key.id)) })),
      h("p.code.aside", { id: "claim" }, code),
      copyButton(t("Copy the code"), code),
    ),
  ];
}
