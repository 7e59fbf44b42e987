package trust

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

// supplier wraps a program's GetClientCertificate, and notices when its certificates begin to cover other tenants.
type supplier struct {
	get func(*tls.CertificateRequestInfo) (*tls.Certificate, error)

	mu      sync.Mutex
	request *tls.CertificateRequestInfo // Of the last handshake that got a certificate. Nil before the first.
	tenants Tenants                     // Of that certificate.
	changed bool                        // An earlier certificate was for other tenants.

	asking sync.Mutex      // Held while get is asked outside a handshake.
	asked  time.Time       // When that last began.
	answer context.Context // Done when that has ended, or has taken reloadInterval.
}

// supply is the GetClientCertificate of every handshake.
func (s *supplier) supply(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	own, err := s.get(request)
	if err == nil && own != nil && len(own.Certificate) > 0 {
		s.note(request, own.Certificate[0])
	}
	return own, err
}

// note takes in a certificate's tenants. One that cannot be read is left for the other end to refuse.
func (s *supplier) note(request *tls.CertificateRequestInfo, encoded []byte) {
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return
	}
	self, err := identify(leaf)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed = s.changed || s.request != nil && !slices.Equal(s.tenants, self.Tenants)
	s.request, s.tenants = request, self.Tenants
}

// nowCovers is Credentials.NowCovers. The next handshake may be an hour away, so it asks for the certificate itself.
func (s *supplier) nowCovers(tenant ids.TenantID) bool {
	if answer := s.askIfDue(); answer != nil {
		<-answer.Done()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed && s.tenants.Allow(tenant)
}

// askIfDue repeats the last handshake's request, at most once in reloadInterval. It returns the latest answer, if any.
func (s *supplier) askIfDue() context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.request != nil && time.Since(s.asked) >= reloadInterval && s.asking.TryLock() {
		answer, done := context.WithTimeout(context.Background(), reloadInterval)
		s.asked, s.answer = time.Now(), answer
		go func(request *tls.CertificateRequestInfo) {
			defer done()
			defer s.asking.Unlock()
			_, _ = s.supply(request) // After an error, the last certificate still counts.
		}(s.request)
	}
	return s.answer
}
