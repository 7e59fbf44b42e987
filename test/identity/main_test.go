// Package identity tests that nobody mistakes another cluster for its own.
package identity

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
