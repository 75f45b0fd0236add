#!/bin/bash
# one NAME CORES ENV FLAGS...
one() { name=$1 cores=$2 vars=$3; shift 3; p=$(mktemp -d)
  env $vars taskset -c $cores bin/drill steady --phones --scale ${SCALE:-0.25} --rate ${RATE:-4000} --for 10s --binary bin/islandline --lines 0 --profile $p "$@" > $p/out 2>&1
  echo "$name $(awk '$1~/^(promises_ok|unanswered|p50_ms|p99_ms|cpu_ms_per_payment|node_cores|load_starved|elections)$/{$1="";printf "%s",$0}' $p/out) |$(go tool pprof -top -cum -unit ms -nodefraction 0 bin/islandline $p/skerry-*.cpu 2>/dev/null | awk '/Total samples/{sub(/.*= /,"");printf " %s",$1} $6~/(Runner\).(write|apply|tick|answerCalls)|Transport\).(pump|deliver)|Node\).(propose|swapDigests|FeedLog)|Disk\).mark|runtime.mcall)$/{n=$6;sub(/.*\./,"",n);printf " %s=%d",substr(n,1,5),$4}')"
}
if [ -f internal/consensus/trial.go ]; then
  one r10g0 0-15 "TRIAL_REST=10 TRIAL_GATHER=0" & one r20g1 16-31 TRIAL_REST=20; wait
  one r20g0 0-15 "TRIAL_REST=20 TRIAL_GATHER=0" & one r35g1 16-31 TRIAL_REST=35; wait
else
  one old 0-15 A=1 & one oldprocs2 16-31 GOMAXPROCS=2; wait
  one oldbare 0-15 A=1 --no-marks --no-follower & one old 16-31 A=1; wait
fi
