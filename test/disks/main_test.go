// Package disks tests disks that are full, old, empty or hung, or that lose power.
package disks

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
