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

## A failure that has not been explained

`TestInFirefoxAPurseIsSpentWhileHomeIsDown` failed once on a loaded machine with `corruptedContentError`. Which page it was opening is not known. These were tried in 153 ESR, on four crowded cores, and none showed it:

| Guess | Trial |
|---|---|
| Load alone | 24 runs of the test |
| A page is opened while the worker installs, or the node's sockets spoil a response | 560 openings at random moments, over 40 first visits |
| The worker is stopped as a page asks for it | 150 openings with home down and its idle time at 200 ms, and 79 rounds at 1 ms |
| The hop from another island's page changes process | 350 hops with home down |
| The worker finds nothing in its cache, and fails | With the cache deleted and home down, Firefox says `connectionFailure` |

So a worker that fails to answer is not the cause: Firefox then asks the network. Nothing was changed. If it comes again, keep the failing line and the error page's address.
