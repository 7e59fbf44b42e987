package trust

import (
	"errors"
	"fmt"
	"strings"
)

// ErrRejected is wrapped by every error that Rejection returns.
var ErrRejected = errors.New("no access to the timestamp oracle")

const lacksAuthority = "the cluster's certificates are from an authority that the client's " + AuthorityFile + " lacks"

// rejections pairs the sign of each rejection with an explanation. The signs are pieces of text, because gRPC passes on
// only the text of a failed handshake, and crypto/tls does not export the type of an alert.
var rejections = []struct{ sign, explanation string }{
	{ErrRevoked.Error(), "the client's certificate has been revoked; make a new one with `tso cert`, and replace the files"},
	{"remote error: tls: expired certificate", "the client has an expired certificate; renew it with `tso cert`, and replace the files"},
	{"remote error: tls: unknown certificate authority", "the client's certificate is from an unknown certificate authority"},
	{"x509: certificate signed by unknown authority", lacksAuthority},
	{"x509: certificate has expired", "the cluster's certificates have expired, or this machine's clock is wrong"},
	{Identity{Role: Unauthenticated}.String(), "the cluster uses TLS, and the client has no certificate; pass --tls, or in Go WithCertificates"},
	{"does not look like a TLS handshake", "the cluster runs without TLS; leave out --tls, or in Go WithCertificates"},
}

// Rejection explains a client's failure to connect or to make a call, if its cause is a certificate or the lack of one.
// For any other failure it returns nil.
//
// Whoever can answer at the address can forge a rejection, since it comes before either side has proved who it is.
// So a rejection may end a wait, but must never keep a client from trying again.
func Rejection(failure error) error {
	if strings.Contains(failure.Error(), errDialedRevoked.Error()) { // The client has refused the other side, and not the reverse.
		return nil
	}
	for _, r := range rejections {
		if strings.Contains(failure.Error(), r.sign) {
			return fmt.Errorf("%w: %s", ErrRejected, r.explanation)
		}
	}
	return nil
}
