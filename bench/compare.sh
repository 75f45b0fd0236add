#!/usr/bin/env bash
# Gives Islandline and PostgreSQL the same work in turn, on the same cores, for RUNS
# rounds, and ends with the ratios. docs/performance.md says where the work differs.
source "$(dirname "$0")/results.sh"

export SECS=${SECS:-10} # How long each rate of payments is held.
briefly=(--for "${SECS}s" --lines 200000)

for _ in $(seq "$RUNS"); do
	drill peak peak "${briefly[@]}"
	# Starting from the peak just found saves a second search, and can only cost us.
	drill 'peak --hot' peak --hot --from "$(last 'offered_per_s // 0')" "${briefly[@]}"
	drill flood flood "${briefly[@]}"
	bench/postgres/run.sh payments hot 'POCKETS=1 CLIENTS=2 hot' imports flood | tee -a "$OUT/runs.json"
done
summarise 'figures, "", ratios'
