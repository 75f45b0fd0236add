package courier

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"kestrelsound.coop/islandline/internal/limit/fair/fairtest"
)

func TestAStrangerWithASwollenCertificateIsNotReadToItsEnd(t *testing.T) {
	victim, _ := besieged(t)
	victim.setPaused(false)
	config := fairtest.Swollen(t, 250<<10)
	config.NextProtos = []string{linkProtocol}
	socket, err := net.Dial("tcp", victim.Network.Charter.Region(1).Nodes[0].Link)
	check(t, err)
	defer socket.Close()
	conn := tls.Client(socket, config)
	writeMessage(conn, kindHello, hello{}.encode()) // If that fails, the read does too.
	_, _, err = readMessage(conn, fromCalled)
	// Only a certificate that has been parsed is refused with an alert.
	if failed, ok := errors.AsType[*net.OpError](err); err == nil || ok && failed.Op == "remote error" {
		t.Errorf("it was read whole, and the call ended with %v", err)
	}
}
