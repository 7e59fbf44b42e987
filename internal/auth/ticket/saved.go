package ticket

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

// If the members lost their secrets whenever all of them restart, every client would need a handshake just when CPU is
// shortest. So each member saves those that are not retired:
//
//	version (1) | nonce (12) | the secrets in JSON and then spaces, encrypted | tag (16) | CRC-32 of all that (4)
//
// Every version ends in that checksum, which tells a newer build's file from a damaged one.
//
// The file may be old, and its secrets retired since. Two rules keep them so; see spec/secrets.pml.
//
//   - The file's key comes from the member's private key and from the revoked keys of processes and authorities. Secrets are
//     retired exactly when that list grows, so a member that knows of the revocation cannot read the file.
//   - The member reads the file only once the store has confirmed its list.

const (
	savedVersion  = 1
	checksumBytes = 4
	// The file is padded to whole blocks, so that the next fits in its room. One holds some twenty secrets.
	blockBytes = 4096
)

func appendChecksum(b []byte) []byte { return be.AppendUint32(b, crc32.ChecksumIEEE(b)) }

// SetSaved gives a starting member's keyring what SaveIfChanged wrote in an earlier run, for Restore to read.
func (r *Keyring) SetSaved(file []byte) error {
	end := len(file) - checksumBytes
	if end < 1 || be.Uint32(file[end:]) != crc32.ChecksumIEEE(file[:end]) {
		return nil // A damaged file is as good as none, and is replaced.
	}
	if file[0] > savedVersion {
		return fmt.Errorf("the saved secrets have version %d, and this build reads version %d", file[0], savedVersion)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread = file[:end]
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
	size := 1 + nonceBytes + len(plain) + tagBytes + checksumBytes
	plain = append(plain, bytes.Repeat([]byte(" "), blockBytes-size%blockBytes)...)
	if err := write(appendChecksum(encrypt(newCipher(key), []byte{savedVersion}, plain))); err != nil {
		return changed, err
	}
	r.savedSum = sum
	return changed, nil
}
