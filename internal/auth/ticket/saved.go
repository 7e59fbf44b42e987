package ticket

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

// If the members lost their secrets whenever all of them restart, every client would need a handshake just when CPU is
// shortest. So each member saves those that are not retired:
//
//	version (1) | nonce (12) | the secrets in JSON, encrypted | tag (16)
//
// The file may be old, and its secrets retired since. Two rules keep them so; see spec/secrets.pml.
//
//   - The file's key comes from the member's private key and from the revoked keys of processes and authorities. Secrets are
//     retired exactly when that list grows, so a member that knows of the revocation cannot read the file.
//   - The member reads the file only once the store has confirmed its list.

const savedVersion = 1

// SetSaved gives a starting member's keyring what SaveIfChanged wrote in an earlier run, for Restore to read.
func (r *Keyring) SetSaved(file []byte) error {
	if len(file) > 0 && file[0] > savedVersion { // A lower version is damage, and such a file is replaced.
		return fmt.Errorf("the saved secrets have version %d, and this build reads version %d", file[0], savedVersion)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread = file
	return nil
}

// Restore takes back the saved secrets, unless they have been retired. Call it when the keyring has every revoked key.
func (r *Keyring) Restore(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	file := r.unread
	if file == nil {
		return
	}
	r.unread = nil
	key := r.fileKey(r.seed())
	if key == nil {
		return
	}
	var secrets []Secret
	plain, err := decrypt(newCipher(key), file, 1)
	if err == nil && json.Unmarshal(plain, &secrets) == nil {
		r.add(now, secrets...)
	}
}

// fileKey returns nil without a seed. The caller holds r.mu.
func (r *Keyring) fileKey(seed []byte) []byte {
	if seed == nil {
		return nil
	}
	return deriveKey(seed, append([]byte("saved secrets"), r.digest[:]...))
}

// SaveIfChanged has a member's file written, unless the last one that was is still right. It returns a channel that is
// closed when the keyring next changes. A new private key changes the file too, so call it now and then, from one goroutine.
func (r *Keyring) SaveIfChanged(write func(file []byte) error) (changed <-chan struct{}, _ error) {
	seed := r.seed()
	r.mu.Lock()
	key, secrets, restored, changed := r.fileKey(seed), r.unretired(), r.unread == nil, r.changed
	r.mu.Unlock()
	plain := assert.Must(json.Marshal(secrets))
	sum := deriveKey(key, plain)
	if !restored || key == nil || len(secrets) == 0 || slices.Equal(sum, r.savedSum) {
		return changed, nil
	}
	if err := write(encrypt(newCipher(key), []byte{savedVersion}, plain)); err != nil {
		return changed, err
	}
	r.savedSum = sum
	return changed, nil
}
