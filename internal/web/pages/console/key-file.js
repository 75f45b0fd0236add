// @ts-check

import { fromBase64 } from "/lib/bytes.js";
import { isKey, keyFromSeed } from "/lib/keys.js";

/**
 * Reads an officer's key file, which may be locked by a passphrase.
 *
 * @param {File} file
 * @param {string} passphrase
 * @returns {Promise<{ id: string, secret: CryptoKey, locked?: string }>}
 */
export async function readKeyFile(file, passphrase) {
  /** @type {{ secret?: string, locked?: string, key?: string }} */
  const { secret, locked, key: named } = (await textOf(file).then(JSON.parse).catch(console.debug)) ?? {};
  return openKey({ fileName: file.name, id: named, locked, secret }, passphrase);
}

/**
 * @param {{ fileName: string, id?: string, locked?: string, secret?: string }} held what a key file holds
 * @param {string} passphrase
 */
export async function openKey({ fileName, id, locked, secret }, passphrase) {
  const seed = locked ? await unlock(fileName, locked, passphrase) : secret;
  if (!isKey(seed)) throw new Error(`${fileName} is not a key file. Choose the one whose name ends in .key.`);
  const key = await keyFromSeed(seed);
  if (locked && key.id !== id) throw new Error(`${fileName} is damaged: its secret is not that of its key.`);
  return { ...key, locked };
}

/** As the command line does, it takes UTF-8, or UTF-16 that has its byte order mark. @param {File} file */
async function textOf(file) {
  const bytes = new Uint8Array(await file.arrayBuffer());
  return new TextDecoder({ 0xff: "utf-16le", 0xfe: "utf-16be" }[bytes[0]] ?? "utf-8").decode(bytes);
}

/**
 * @param {string} name
 * @param {string} locked an age file, in base 64
 * @param {string} passphrase
 * @returns {Promise<string>}
 */
async function unlock(name, locked, passphrase) {
  if (!passphrase) throw new Error(`${name} is locked. Type its passphrase.`);
  const { Decrypter } = await import("/third_party/age.js");
  const decrypter = new Decrypter();
  decrypter.addPassphrase(passphrase.normalize("NFC"));
  try {
    return String(await decrypter.decrypt(fromBase64(locked), "text"));
  } catch (cause) {
    const isWrong = /no identity matched/.test(String(cause));
    throw new Error(isWrong ? `That is not the passphrase of ${name}.` : `${name} is damaged, and cannot be opened.`, { cause });
  }
}
