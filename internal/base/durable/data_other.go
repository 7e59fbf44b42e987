//go:build !linux

package durable

import (
	"errors"
	"os"
)

// SyncData is file.Sync, outside Linux.
func SyncData(file *os.File) error { return file.Sync() }

// Allocate needs Linux.
func Allocate(*os.File, int64) error { return errors.ErrUnsupported }

// PunchHole needs Linux.
func PunchHole(*os.File, int64, int64) error { return errors.ErrUnsupported }

// SharesBlocks needs Linux.
func SharesBlocks(*os.File) bool { return false }

// VolumeOf needs Linux.
func VolumeOf(string) (Volume, error) { return Volume{}, errors.ErrUnsupported }
