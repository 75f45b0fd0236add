#!/usr/bin/env bash
# Measures a five-node PostgreSQL ledger, and prints a line of JSON for each run.
#
#   bench/postgres/run.sh RUN...
#
# A RUN is payments, hot, unsplit, imports or flood, after any settings of its own:
# 'CLIENTS=64 COMMIT_DELAY=200 payments'.
set -euo pipefail
shopt -s inherit_errexit
export LC_ALL=C

: "${SECS:=4}" "${ACCOUNTS:=300000}" "${RATE:=4000}"
: "${CLIENTS:=32}" "${POCKETS:=128}" "${COMMIT_DELAY:=0}" "${BATCH:=20000}" "${IMPORTERS:=2}"
opening=10000000 most_pockets=128

newest() { printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1; }
cd "$(dirname "$0")"
[[ -x ${PGBIN:-$(newest)}/initdb ]] || ../../.ci/install-tools initdb:postgresql >&2
: "${PGBIN:=$(newest)}"
source cluster.sh

pgbench() {
	PGOPTIONS="-c commit_delay=$COMMIT_DELAY" as_client pgbench -n -M prepared -T "$SECS" -D accounts="$ACCOUNTS" "$@"
}

# pay HOT ARGS...: with one read for every ten payments. Under --rate, latency runs
# from when a payment was due. Those still unsent at the end are not held against it.
pay() {
	pgbench -c "$CLIENTS" -j 4 -f pay.pgbench@10 -f read.pgbench@1 -D id=0 -D pockets="$POCKETS" \
		-l --log-prefix="$data/calls" -D hot="$1" "${@:2}" >/dev/null
	awk '$4 == 0 { print $3 / 1000 }' "$data"/calls.* | sort -n | jq -sc --argjson secs "$SECS" \
		'{payments_per_s: (length / $secs), p50_ms: .[length * 0.5 | floor], p99_ms: .[length * 0.99 | floor]}'
	rm "$data"/calls.*
}

# The runs. All but the payments of flood go as fast as their clients are answered.
payments() { pay 0; }
hot() { pay 1; }
unsplit() { POCKETS=1 pay 1; }
imports() {
	pgbench -c "$IMPORTERS" -f import.pgbench -D batch="$BATCH" -D next=0 \
		-D first_source="$(sql -c 'SELECT coalesce(max(source), 0) + 1 FROM imports')" |
		awk -v batch="$BATCH" '/^tps/ { printf "{\"imports_per_s\": %d}\n", $3 * batch }'
}
flood() {
	imports &
	pay 0 --rate $((RATE * 11 / 10))
	wait $!
}

adds_up() {
	sql -c "SELECT to_json((SELECT sum(balance) FROM accounts) + (SELECT sum(amount) FROM pockets)
		= $ACCOUNTS::bigint * $opening + (SELECT coalesce(sum(amount), 0) FROM imports))"
}

# The warm-up leaves log files to recycle, and then takes the whole-page writes
# that follow a checkpoint.
start_cluster
sql -v accounts="$ACCOUNTS" -v opening=$opening -v pockets=$most_pockets -f schema.sql -c 'VACUUM ANALYZE accounts, pockets' -c CHECKPOINT
SECS=2 payments >/dev/null

for run; do
	catch_up
	figures=$(eval "$run")
	jq -sc --arg name "postgres ${run##* }" --arg run "$run" --argjson ok "$(adds_up)" \
		'{$name, $run, promises_ok: $ok} + add' <<<"$figures"
done
