package tls13

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"io"
	"testing"
)

func unhex(text string) []byte { return must(hex.DecodeString(text)) }

// These are from RFC 8448, section 3. Its key exchange is X25519 alone and its certificate is RSA, so the test begins at the agreed secret.
func TestTheKeysAndRecordsAreThoseOfRFC8448(t *testing.T) {
	same := func(name string, got []byte, want string) {
		t.Helper()
		if !bytes.Equal(got, unhex(want)) {
			t.Errorf("%s is %x, want %s", name, got, want)
		}
	}
	secrets := newSchedule(
		unhex("8bd4054fb55b9d63fdfbacf9f04b9f0d35e6d63f537563efd46272900f89492d"),
		digest(unhex("860c06edc07858ee8e78f0e7428c58edd6b43f2ca3e6e95f02ed063cf0e1cad8")))
	c := newConn(tls.TLS_AES_128_GCM_SHA256, secrets)
	same("the server's handshake IV", c.out.iv[:], "5d313eb2671276ee13000b30")
	same("the client's handshake IV", c.in.iv[:], "5bd3c71b836e0b76bb73265f")
	finished := secrets.server.finished(digest(unhex("edb7725fa7a3473b031ec8ef65a2485493900138a2b91291407d7951a06110ed")))
	same("the server's Finished", finished[:], "9b9b141d906337fbd2cbdce71df4deda4ab42c309572cb7fffee5454b78f0718")

	c.awaitFinished(secrets, digest(unhex("9608102a0f1ccc6db6250b7b7e417b1a000eaada3daae4777a7686c9ff83df13")))
	same("the client's Finished", c.wanted[:], "a8ec436d677634ae525ac1fcebe11a039ec17694fac6e98527b642f2edd5ce61")
	same("the client's secret", c.in.traffic[:], "9e40646ce79a7f9dc05af8889bce6552875afa0b06df0087f792ebb7c17504a5")
	same("the server's secret", c.out.traffic[:], "a11af9f05531f856ad47116b45a950328204b4f44bfb6b3a4b4f1f3fcb631643")

	const payload = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f202122232425262728292a2b2c2d2e2f3031"
	data, err := openAll(c, unhex(
		"170303003575ec4dc238cce60b298044a71e219c56cc77b0517fe9b93c7a4bfc44d87f38f80338ac98fc46deb384bd1caeacab6867d726c40546"+
			"1703030043a23f7054b62c94d0affafe8228ba55cbefacea42f914aa66bcab3f2b9819a8a5b46b395bd54a9a20441e2b62974e1f5a6292a2977014bd1e3deae63aeebb21694915e4"+
			"1703030013c9872760655666b74d7ff1153efd6db6d0b0e3"))
	if same("the client's data", data, payload); err != io.EOF {
		t.Errorf("the client's close_notify gave %v", err)
	}

	c.out.sequence++ // The RFC's server sends a ticket first.
	same("the server's data", c.Seal(nil, unhex(payload)),
		"17030300432e937e11ef4ac740e538ad36005fc4a46932fc3225d05f82aa1b36e30efaf97d90e6dffc602dcb501a59a8fcc49c4bf2e5f0a21c0047c2abf332540dd032e167c2955d")
	same("the server's close_notify", c.SealClose(nil, io.EOF), "1703030013b58fd67166ebf599d24720cfbe7efa7a8864a9")
}
