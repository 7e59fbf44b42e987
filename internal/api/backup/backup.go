// Package backup is the file that holds a catalog's backup:
//
//	magic (4) | version (1) | body | SHA-256 of all that (32)
//
// Every version must keep this frame: the checksum is what tells a newer format from a flipped bit.
package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	magic   = "tsoB"
	version = 2

	headerBytes = len(magic) + 1

	// MaxBytes has room for the largest catalog.
	MaxBytes = 48 << 20
)

// Encode returns b's file.
func Encode(b *catalog.Backup) []byte { return seal(version, codec.Encode(b)) }

func seal(version byte, body []byte) []byte {
	file := append(append([]byte(magic), version), body...)
	sum := sha256.Sum256(file)
	return append(file, sum[:]...)
}

// Decode is the inverse of Encode.
func Decode(file []byte) (*catalog.Backup, error) {
	if !bytes.HasPrefix(file, []byte(magic)) {
		return nil, errors.New("this is not a file that `tso backup` wrote")
	}
	end := len(file) - sha256.Size
	if end < headerBytes || sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, errors.New("the backup is damaged or cut short; use another")
	}
	if found := file[len(magic)]; found != version {
		return nil, fmt.Errorf("the backup has format version %d, but this release reads version %d; use the release that wrote it", found, version)
	}
	b := new(catalog.Backup)
	if err := codec.Decode(file[headerBytes:end], b); err != nil {
		return nil, fmt.Errorf("the backup cannot be read: %w", err)
	}
	return b, nil
}

// Save puts a file at path durably. A failure leaves any earlier backup there whole.
func Save(path string, file []byte) error {
	next, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(next.Name())
	_, err = next.Write(file)
	if err := errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	if err := os.Rename(next.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
