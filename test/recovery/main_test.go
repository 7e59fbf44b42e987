// Package recovery tests backups, restores, and stores that have gone back.
package recovery

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
