#!/usr/bin/env bash
# Runs drills in turn, RUNS times over, and ends with a table.
#
#   RUNS=1 bench/drills.sh steady 'flood --hot'
source "$(dirname "$0")/results.sh"

(($#)) || set -- steady flood 'flood --'{singles,failover,hot} market peak 'peak --'{hot,'batch 256'}

for _ in $(seq "$RUNS"); do
	for scenario; do
		drill "$scenario" $scenario
	done
done
summarise figures
