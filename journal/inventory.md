# Founding from an inventory

## The problem

A step here is one command, or one file or code that is sent. The count leaves out installing, the DNS and backups, and has three trustees, of whom two sign.

| For each region | By hand | From an inventory |
|---|---|---|
| Five machines | 35: make secrets, send the card, get the charter, get the certificate, join, found, start | 6: get the inventory, `init region`, send its directory, tell its code, get the founding, `init start` |
| Four officers' keys | 8 | 8 |
| Officers take the charter | 8 | 6 |
| The first issue | 7 | 0 |
| **Steps** | **58** | **20** |
| Of those, commands | 32 | 9, and 3 are the operator's |

| For forty regions | By hand | From an inventory |
|---|---|---|
| Steps, with 21 or 20 for the secretary and trustees | 2,341 | 820 |
| Documents that each trustee signs | 41 | 1 |
| What she must compare | 763 keys | 40 codes, 3 keys and the authority |

Of the 20, 14 are officers making a key and taking the charter, each on her own machine. They stay, since that is where those secrets are used.

## Options

| Option | Why not |
|---|---|
| The secretary makes all the homes, as the demo does | Every secret of the network would have been on one laptop |
| Nodes listen for their founding | A new port, which is open before there is any charter to say who may use it |
| Ship an Ansible role | Another tool to install offline, and no help with the signing |
| **The operator's command runs the old steps over `ssh`** | Chosen. It adds no protocol, and each step can still be typed by hand |

The founding file is the charter, the first issues and the certificates, one after another. Each keeps the signatures that it always had, so no node has a new rule.
The certificates are inside because handing the right one to each machine was five steps a region, and a node can pick its own by its key.

A check code is 128 bits of a hash of the region's entry. Whoever changed a key on the way would need a second preimage. It leaves out the region's number and hostname, which the operator cannot know yet.

`init start` founds all five before it starts any. Otherwise a repeat after a failure would meet a region that was half begun.

## Tried

Forty regions were founded on one busy machine, with a script in the place of `ssh`. Keys and cards took 46 s, the draft 0.7 s and a signing 0.3 s. Starting each region in turn, and issuing, took 114 s in all.
The file is 270 kB, and a trustee is shown 54 lines. One region was also founded over real OpenSSH, on five Debian roots that had the package, one of them through `sudo`.
Systemd was not running in those, so their nodes were started by hand.

## What following the old steps found

- A trustee who had signed the charter had none, and `charter --from`, which the runbook told her to run, refused to work without one. It now takes a first charter, if the fingerprint is pinned or named.
- A file in a missing directory was refused under the name of a hidden partial file.
- The follower's steps did not say that the backup's key comes first.
