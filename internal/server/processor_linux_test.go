package server

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheTightestCgroupQuotaAboveAProcessCounts(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                                {Data: []byte("1:net_cls:/\n0::/ledger.slice/node.service\n")},
		"sys/fs/cgroup/cpu.max":                           {Data: []byte("400000 100000\n")},
		"sys/fs/cgroup/ledger.slice/cpu.max":              {Data: []byte("75000 50000\n")},
		"sys/fs/cgroup/ledger.slice/node.service/cpu.max": {Data: []byte("max 100000\n")},
		"sys/fs/cgroup/other.slice/cpu.max":               {Data: []byte("1000 100000\n")},
	}
	if got := cgroupQuota(root); got != 1.5 {
		t.Errorf("the quota is %v cores, want 1.5", got)
	}
	if got := cgroupQuota(fstest.MapFS{}); !math.IsInf(got, 1) {
		t.Errorf("with no cgroup the quota is %v cores", got)
	}
}
