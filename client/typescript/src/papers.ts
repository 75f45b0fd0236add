// Verifies a charter and its amendments, whose format charter/doc.go gives. A node can then withhold an amendment, but forge none.

import { createPublicKey, verify } from "node:crypto";
import type { Charter } from "./charter.js";

interface Trustees {
  keys: string[];
  quorum: number;
}

/** A charter as its trustees have signed it, after so many amendments. */
export interface SignedCharter extends Charter {
  trustees: Trustees;
  number: number;
}

interface Amendment {
  network: string;
  number: number;
  region?: Charter["regions"][number];
  trustees?: Trustees;
}

const [charterHeading, amendmentHeading] = ["islandline charter v2\n", "islandline amendment v2\n"];

/** Reads the cooperative's file `charter`, which is the founding charter and any amendments. It throws unless the trustees signed each. */
export function openCharter(file: string | Buffer = ""): SignedCharter {
  const [founding = "", ...later] = file.toString().split(/^(?=islandline )/m);
  if (!founding.startsWith(charterHeading)) throw new TypeError("give `charter` the contents of the cooperative's file of that name");
  const { network, currency, regions, trustees } = contentOf<SignedCharter>(founding);
  checkSigned(founding, trustees);
  return amended({ network, currency, regions, trustees, number: 0 }, later);
}

/** Applies the later amendments among some notices, which come in order. */
export function amended(charter: SignedCharter, notices: string[]): SignedCharter {
  for (const document of notices.filter((notice) => notice.startsWith(amendmentHeading))) {
    const { network, number, region, trustees = charter.trustees } = contentOf<Amendment>(document);
    if (number <= charter.number) continue;
    if (network !== charter.network || number !== charter.number + 1) throw new Error(`amendment ${number} does not follow this charter, which has ${charter.number}`);
    checkSigned(document, charter.trustees);
    const regions = region ? [...charter.regions.filter(({ id }) => id !== region.id), region] : charter.regions;
    charter = { ...charter, regions, trustees, number };
  }
  return charter;
}

/** Returns a signed note without its signatures. */
function textOf(document: string): string {
  const end = document.indexOf("\n\n");
  return end < 0 ? document : document.slice(0, end + 1);
}

const contentOf = <Content>(document: string): Content => JSON.parse(textOf(document).slice(document.indexOf("\n"))) as Content;

function checkSigned(document: string, { keys, quorum }: Trustees): void {
  const text = textOf(document);
  const signatures = new Map(document.slice(text.length).split("\n").map((line) => line.split(" ").slice(1) as [string, string]));
  const hasSigned = (key: string) => {
    const signer = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(key, "hex").toString("base64url") } });
    // The first four bytes name the key again.
    return signatures.has(key) && verify(null, Buffer.from(text), signer, Buffer.from(signatures.get(key) ?? "", "base64").subarray(4));
  };
  const signers = new Set(keys.filter(hasSigned)).size;
  if (!(signers >= Math.max(quorum, 1))) throw new Error(`the charter or its amendment has ${signers} trustees' signatures, and needs ${quorum}`);
}
