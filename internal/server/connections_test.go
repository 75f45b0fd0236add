package server

import "testing"

func TestConnectionsGrowWithCoresAsFarAsMemoryAndFilesAllow(t *testing.T) {
	for _, c := range []struct {
		cores            int
		memoryMiB, files int64
		want             int
	}{
		{1, 512, 1024, 256},
		{1, 512, 8192, 5192},
		{1, 512, 65536, 16384},
		{1, 512, 0, 16384},
		{2, 8192, 65536, 16384},
		{4, 2048, 65536, 24576},
		{4, 4096, 65536, 32768},
		{4, 4096, 20000, 17000},
		{8, 8192, 65536, 62536},
	} {
		if got := connectionsFor(c.cores, c.memoryMiB, c.files); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
