// Package limits tests the limits that keep one caller from harming others.
package limits

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
