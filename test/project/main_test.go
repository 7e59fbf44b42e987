// Package project tests the source's rules, the documents' commands and the deployments' files.
package project

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
