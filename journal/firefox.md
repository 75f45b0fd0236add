# Firefox

## The problem

The pages named Firefox 129, and were tested only in Chromium. In Firefox 140 ESR nobody could enrol or sign in to the console. Both begin with a seed, and WebCrypto has no call that gives a private key's public half.
The pages exported the key as a JWK and read it from there, which that Firefox refuses for an imported key.

## Options

| Option | Trouble |
|---|---|
| Call 140 too old | It is the browser of many office machines |
| Put the public key in invitations and key files | Those that exist have none |
| A JavaScript Ed25519 library | Officers' secrets would pass through BigInt arithmetic, whose time depends on them |
| X25519 in WebCrypto, then change coordinates | Chosen |

X25519 multiplies the same base point by the same scalar. Its result gives the Edwards y by one public division, and the sign of x is whichever verifies a signature. Every browser takes this one path, so every test of enrolment covers it.

Some Firefoxes before 140 are reported to store a key and never read it back. The page now clones a new key and signs with the clone before it starts. That check was not tried in such a browser.

The new stories found a second fault, as a test that failed now and then: 9 of 25 quick presses of Enter on a link did nothing. The guard against double taps told a key's click by its having no `detail`.
Firefox gives it one, so two presses within 400 ms were a double tap. The guard now asks for the pointer too.

## Driving it

Debian's firefox-esr comes with no geckodriver. Firefox's own protocol, Marionette, is JSON over a socket, and the five calls that a story needs took under 200 lines. So the same helpers drive both browsers.
A script that Marionette runs hangs for ever on `import()`, so the Firefox stories use only what is on the screen.
