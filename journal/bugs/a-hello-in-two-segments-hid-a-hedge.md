# A hello in two segments hid a hedge

- Kind: load
- State: fixed
- Test: `httpd.TestAHedgeIsKnownWhereverItsHelloIsCut`, `httpd.TestAHelloThatIsDribbledWaitsForTurnsAndIsKnownAllTheSame`, `httpd.TestPartOfAHelloHoldsNobodyUpAndEndsWithItsClientOrItsTime`

## How it showed

A tester, which was a model, sent a hedge's hello in two pieces, and the door counted it as a first dial. In 154 of 300 of Chromium's hellos the name ended beyond a segment of 1,448 bytes.
No drill could show it: loopback has large packets, and the drill's hello had its name first.

## What caused it

The door read the name from whatever had come by its first look, and never looked again.

## How it was fixed

A connection comes before the door only once its first record is whole, or has 3 KiB. Until then its pieces stay in the kernel, and it holds no buffer and no turn. After each eight looks it must wait at the door for more, so whoever dribbles is still served in turn.
The time that the hello took counts against the handshake's 15 s, and the wait at the door does not. A swamped node resets such a hedge as it does any other.

The drill's hello now has Chromium's size and a new order each time, and `--mtu 1500` sends it in two. See [coming and going](../coming-and-going.md).

## What it cost

Two more looks at a hello that is found cut. A hello that is cut into several TLS records, as no browser does, can still hide its name, which gains it only what any first dial has.
