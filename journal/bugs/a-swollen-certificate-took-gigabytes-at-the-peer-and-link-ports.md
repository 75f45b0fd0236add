# A stranger's swollen certificates could take gigabytes at the peer and link ports

- Kind: security
- State: fixed
- Test: `transport.TestAStrangersSwollenCertificateIsNeverParsed`, `transport.TestACertificateThatHoldsMoreThanAKeyIsRefused`, `courier.TestAStrangerWithASwollenCertificateIsNotReadToItsEnd`

## How it showed

An independent review called the peer port with a certificate of 250 KiB that named 128,000 empty URIs. Each such call kept 19 MiB live.
That port holds 256 strangers and the link port 128, which comes to 7 GiB, and takes no key that the node knows.

## What caused it

Both ports ask for a certificate, and learn whose it is only once TLS has parsed it. TLS takes up to 256 KiB of them, and keeps them for as long as the
connection lasts. A URI of two bytes is parsed into 150. The ports limited strangers only by number.

## How it was fixed

At either end of either port, TLS may read 8 KiB for a handshake, and afterwards 18 KiB for each piece of data that it gives out (`lobby.Ration`).
So it cannot [gather a long message later](tls-gathered-a-long-message-after-the-handshake.md) either. A node's certificate must come alone, and have at most 1 KiB.

By their buffers and the largest messages allowed them, strangers can still hold about 130 MiB at the peer port and 50 at the link port.

## What it cost

Between nodes TLS reads one record at a time, from a buffer.
