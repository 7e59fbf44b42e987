package admin_test

import (
	"errors"
	"testing"

	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/catalog"
)

func TestDeleteThatGetsNoBoundSaysSoByItsKind(t *testing.T) {
	t.Parallel()
	leader := newLeader(t)
	leader.outcomes <- catalog.Outcome{}
	cluster := assert.Must(public.New([]string{leader.address}))
	defer cluster.Close()
	if _, err := cluster.DeleteTenants(t.Context(), public.DeleteOptions{MustExist: true}, 1); !errors.Is(err, public.ErrNoBound) {
		t.Errorf("DeleteTenants = %v; want ErrNoBound", err)
	}
}
