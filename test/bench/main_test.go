// Package bench tests `tso bench`.
package bench

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
