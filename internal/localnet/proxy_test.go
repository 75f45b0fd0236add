package localnet

import (
	"io"
	"net"
	"syscall"
	"testing"
)

// throughProxy returns the two ends of a connection that passes a proxy.
func throughProxy(t *testing.T, out, back *path) (near, far net.Conn) {
	t.Helper()
	target, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	door, err := proxy(target.Addr().String(), out, back)
	if err != nil {
		t.Fatal(err)
	}
	defer door.Close()
	if near, err = net.Dial("tcp", door.Addr().String()); err == nil {
		far, err = target.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func arrives(from, to net.Conn) bool {
	from.Write([]byte{1})
	_, err := io.ReadFull(to, []byte{0})
	return err == nil
}

func TestAOneWayCutLosesOneDirectionAndHealingClosesTheHoledConnection(t *testing.T) {
	var out, back path
	near, far := throughProxy(t, &out, &back)
	if !arrives(near, far) {
		t.Fatal("nothing passes before the cut")
	}
	out.cut.Store(true)
	// More than the sockets can hold, so the proxy has read some when this returns.
	if _, err := near.Write(make([]byte, 64<<20)); err != nil {
		t.Fatalf("the sender was told of the cut: %v", err)
	}
	if !arrives(far, near) {
		t.Error("the other direction was cut too")
	}
	out.heal()
	if passed, _ := io.ReadAll(far); len(passed) > 0 {
		t.Errorf("%d bytes came through a connection with a hole in it", len(passed))
	}
	if near, far = throughProxy(t, &out, &back); !arrives(near, far) {
		t.Error("nothing passes after healing")
	}
}

// A shortListener is out of descriptors once, and then closed.
type shortListener struct {
	net.Listener
	asked int
}

func (l *shortListener) Accept() (net.Conn, error) {
	if l.asked++; l.asked == 1 {
		return nil, syscall.EMFILE
	}
	return nil, net.ErrClosed
}

func TestAProxyOutlastsAShortageOfDescriptors(t *testing.T) {
	var listener shortListener
	if forwardCalls(&listener, "", nil, nil); listener.asked != 2 {
		t.Errorf("the proxy asked for %d connections before it stopped, want 2", listener.asked)
	}
}
