# Runs drills, and keeps a line of JSON for each in $OUT/runs.json, with its latency
# series beside it. Runs given the same OUT are summed up together.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

: "${RUNS:=3}" "${OUT:=bench/results/$(date +%Y%m%d-%H%M%S)}"
: "${BINARY:=bin/islandline}" "${FLAGS:=}" # FLAGS are for every drill.
mkdir -p "$OUT"
touch "$OUT/runs.json"

# drill NAME ARGS...: a run that breaks a promise, or cannot finish, is kept as failed.
drill() {
	local name=$1 report
	report=$(bin/drill "${@:2}" $FLAGS --binary "$(realpath "$BINARY")" --json \
		--series "$OUT/${name// /}-$(date +%H%M%S).csv" | tail -1) || true
	jq -sc --arg name "$name" '{name: $name, promises_ok: false} + add' <<<"$report" >>"$OUT/runs.json"
}

# last KEY prints a figure of the latest run.
last() { tail -1 "$OUT/runs.json" | jq -r ".$1"; }

# summarise FILTER prints a table from summary.jq, and fails if any run did.
summarise() {
	printf '\n%s\n' "$OUT"
	jq -sr -L bench "include \"summary\"; $1" "$OUT/runs.json"
	jq -se 'all(.promises_ok)' "$OUT/runs.json" >/dev/null
}
