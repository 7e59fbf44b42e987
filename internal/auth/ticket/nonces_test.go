package ticket

import (
	"bytes"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestRepliesThatAreSealedTogetherHaveNoncesOfTheirOwn(t *testing.T) {
	const batches, each = 3, 300
	s := newFixture()
	_, session, err := s.server.Open(s.now, s.client.Seal(nil, request, false))
	assert.NoError(err)
	seen := map[string]bool{}
	for range batches {
		var nonces Nonces
		for range each {
			envelope := session.SealAmong(&nonces, nil, reply)
			seen[string(envelope[replyHeadBytes:][:nonceBytes])] = true
			if plain, err := decrypt(session.key, envelope, replyHeadBytes); err != nil || !bytes.Equal(plain, reply) {
				t.Fatalf("opened %q, %v", plain, err)
			}
		}
	}
	if len(seen) != batches*each {
		t.Errorf("%d replies had %d nonces", batches*each, len(seen))
	}
}
