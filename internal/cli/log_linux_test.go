package cli

import (
	"bufio"
	"io"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"kestrelsound.coop/islandline/internal/office"
)

func TestANodeLogsThoughNobodyReadsAndOutlivesABrokenPipe(t *testing.T) {
	unread, stderr := io.Pipe()
	nodeCommand{}.logger(newSession(&office.Office{Stderr: stderr}, nil)).Info("a leader is elected")
	if line, err := bufio.NewReader(unread).ReadString('\n'); !strings.Contains(line, "elected") {
		t.Errorf("a reader that came late got %q (%v)", line, err)
	}
	if !signal.Ignored(syscall.SIGPIPE) {
		t.Error("the end of its reader would kill it")
	}
}
