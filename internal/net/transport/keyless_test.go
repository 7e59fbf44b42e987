package transport

import "testing"

func TestPostSaysWhileAPeerCanGetNoDatagramForWantOfAKey(t *testing.T) {
	_, server, member := acquainted(t)
	isKeyless := func(to string) bool {
		batch := server.NewBatch()
		defer batch.Finish()
		return batch.PostFrom(0, to, []byte("hello"), false)
	}
	if isKeyless(member.Address()) {
		t.Error("a peer that has the key counts as keyless")
	}
	must(t, member.Close()) // No handshake can now replace the key.
	server.keys.noteUnknown(server.keys.to(member.Address()).id)
	if !isKeyless(member.Address()) {
		t.Error("a peer that has said that it lacks the key does not count as keyless")
	}
	stranger := start(t, anyPort) // It has no TLS, so no handshake with it ends.
	if !isKeyless(stranger.Address()) {
		t.Error("a peer for which there is no key does not count as keyless")
	}
}
