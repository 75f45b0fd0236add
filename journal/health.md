# Forty islands at a glance

## The problem

A model, trying the product as a new user, could not watch forty islands. `status --all` showed only what that desk had last
fetched, boats carried no alarms, and a trustee's key saw none. An island in trouble is the likeliest to be out of reach.
All the founding certificates also lapse on one day, and renewing them took three steps and a restart on each of 200 machines.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Alarms in the region's statement | It spreads by link and drive already. But it needs three signers and the log, so a region with no quorum could not speak. It also travels in the clear, and each one is written into 200 ledgers |
| Seal each report to headquarters | The charter names no headquarters. A setting on 200 machines would, and a wrong one fails silently |
| Seal to the officers' keys | Prometheus and the nodes could not read it, so a collector would have to hold an officer's key |
| Seal each report to every node | 1,000 wraps of 84 bytes on each report of 102 |
| **One node signs; TLS hides it on links, and a drive has one bundle sealed to every node** | Chosen. It needs no setting, and any region can be headquarters |

## What it costs

`go test ./internal/alarm/health -bench Two`, for 200 regions, on four shared cores:

| Work | Cost |
|---|---|
| A report with one alarm | 102 bytes |
| Verifying all 200, once an hour | 14 ms |
| Meeting all 200 again, in a round | 0.25 ms |
| Sealing for a drive | 142 ms and 187 KB |

Nothing enters the log. Other regions' reports get 0.2% of the uplink at most. No drill measured payments with and without them.

## Attacks on the design

- **A replay** makes nothing younger, since the age is that of the signed date.
- **A date in the future** would outrank every true report, so one over an hour ahead is refused. That region then falls silent, which is an alarm.
- **A retired key** cannot talk over its successor: a higher epoch wins whatever the date, and a node that has lost its seat is not believed.
- **The size of the file** would count the alarms, so each report is padded.
- **With no leader there are no links,** so each node then calls three regions by itself. It goes by its own clock, since the region's time may be that of its last entry.

## Renewing certificates

The secretary is offline and can log in nowhere, so no one command can both make and install them. `renew` does the first for the whole roll, under one passphrase,
and the second for a whole region. It goes by the roll, which amendments keep current, and not by the inventory. It installs through the API, and not by ssh,
which some islands lack. A node checks the certificate against the charter, and swaps it as it runs.

## What it does not do

- One stolen node's key can lie about its own region's health, and read every region's codes. Three signers would stop the first, and silence a region just when it has most to say.
- A key that was rotated away, and not voided, is believed until a report of the next epoch has come. The model that wrote the judge pointed that out. Refusing it would silence a region while its rotation is at sea.
- A node that is cut off from the other four, and not from the satellite, reports `region_down` while its leader reports `node_down`. The newer is shown.
- Warnings that are not alarms, such as `no_bbr`, are not reported. Nor is an idle spare's certificate.
