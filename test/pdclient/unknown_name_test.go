package pdclient

import (
	"testing"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestConstructorWithDefaultOptionsSoonRefusesAnUnknownKeyspace(t *testing.T) {
	if knownbug.ExpectSlow(t, `the constructor returned .* after \d\d\.`) {
		return
	}
	r := startIdle(t, cluster.Config{Lease: time.Second})
	began := time.Now()
	_, err := pd.NewClientWithAPIContext(r.within(2*promise), pd.NewAPIContextV2("999999"), r.Store(), pd.SecurityOption{}, safepd.Announce())
	if took := time.Since(began); err == nil || took > promise {
		t.Errorf("the constructor returned %v after %v", err, took)
	}
}
