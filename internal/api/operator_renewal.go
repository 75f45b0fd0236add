package api

import (
	"context"
	"net/http"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// maxCertificates has room for those of a region's nodes and spares several times over.
const maxCertificates = 64 << 10

func (s *operatorAPI) addRenewalRoute() {
	renewal := s.tending("POST /v1/node/certificate", "renewCertificate", "Have this node serve whichever of some certificates, in PEM, is its own")
	renewal.takes, renewal.gives = binaryType, client.Renewed{}
	s.handle(renewal, s.renewCertificate)
}

func (s *operatorAPI) renewCertificate(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	certificates, err := s.readBody(w, r, maxCertificates)
	if err != nil {
		return err
	}
	if s.config.Renew == nil {
		return refuse(client.CodeCannot, "this node has no home to keep a certificate in")
	}
	if err := s.config.Renew(certificates); err != nil {
		return refuse(client.CodeCannot, "%v", err)
	}
	served, err := s.config.Certificate()
	if err != nil {
		return err
	}
	s.log.Info("an operator renewed the certificate", "expires", served.Leaf.NotAfter, "key", bearer(ctx))
	return writeJSON(w, client.Renewed{Lapses: charter.TimeOf(served.Leaf.NotAfter)})
}
