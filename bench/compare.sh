#!/usr/bin/env bash
# Gives Islandline and PostgreSQL the same work in turn, on the same cores, for RUNS
# rounds, and ends with the ratios. bench/postgres/README.md says where the work differs.
source "$(dirname "$0")/results.sh"

briefly=(--for "${HOLD:-10s}" --lines 100000)

# PostgreSQL's best settings move with the machine, so every round tries the likeliest.
settings=(
	CLIENTS={16,32,64}' '{payments,hot} 'CLIENTS=2 unsplit'
	CLIENTS=64\ IMPORTERS={1,2}' flood' imports
)

for _ in $(seq "$RUNS"); do
	drill peak peak --from "${FROM:-0}" "${briefly[@]}"
	# Starting from the peak just found saves a second search, and can only cost us.
	drill 'peak --hot' peak --hot --from "$(last 'offered_per_s // 0')" "${briefly[@]}"
	drill flood flood "${briefly[@]}"
	bench/postgres/run.sh "${settings[@]}" | tee -a "$OUT/postgres.json" |
		jq -sc -L bench 'include "summary"; best' >>"$OUT/runs.json"
done
summarise 'figures, "", ratios'
