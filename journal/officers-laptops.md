# What a stolen laptop holds

## The problem

A model that tried 0.3 as a new user restarted a treasurer's browser, and the console paid 900.00 with no passphrase. It kept the opened key in IndexedDB until she signed out.
The authority's secret lay in the clear beside its certificate.

## The console

| Where the opened key lives | Verdict |
|---|---|
| IndexedDB, with a time after which the page refuses it | The thief need not use our page. No |
| `sessionStorage`, or a session cookie | Browsers write both to disk, to restore their tabs. No |
| The service worker's memory | It would outlast a reload. But a first visit or a private window may have no worker, so a second way was needed anyway. Not built |
| **The page's memory, shared with its other tabs** | Nothing on the disk can sign. The price is that a reload asks for the passphrase |

The browser keeps the key's file as it came, if that is locked, so that only the passphrase is asked for. Of a key with no passphrase it keeps nothing.

Idleness is the longer of two clocks, since the steady one stops while a laptop sleeps and a thief can set the other. The touch that wakes it is judged before it counts as use.
A key that one tab hands another comes with its idle time. Otherwise two idle tabs would unlock each other for ever.

A screen on a wall locks too. An operator's pass can fetch the whole ledger, so there is no harmless key to leave there.

## The authority

Its secret is an age file under the same kind of passphrase as a person's key. One in the clear still opens, and `init authority` locks it. The demo's and the drills' stay in the clear.
