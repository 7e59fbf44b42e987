package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Overrule makes every member that answers disregard some witnesses, or all that it hears, and returns their addresses.
func (c Client) Overrule(ctx context.Context, witnesses []string) (overruled []string, _ error) {
	answers, errs := askEach(ctx, c, c.Members, func(ctx context.Context, one Client) (*tsov1.OverruleResponse, error) {
		return hedgedCall(ctx, one, func(ctx context.Context, member tsov1.AdminClient) (*tsov1.OverruleResponse, error) {
			return member.Overrule(ctx, &tsov1.OverruleRequest{Addresses: witnesses})
		})
	})
	if !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	for _, answer := range answers {
		overruled = append(overruled, answer.GetAddresses()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(overruled))), nil
}

// OverruleAll overrules the witnesses of a store that has no groups. The store may only then form, so OverruleAll
// also waits until its servers have stopped arriving.
func (c Client) OverruleAll(ctx context.Context) error {
	for registered := 0; ; time.Sleep(leaderTimeout) {
		seen, err := c.Status(ctx)
		if err != nil || len(seen.Groups) > 0 || registered > 0 && len(seen.Servers) == registered {
			return err
		}
		registered = len(seen.Servers)
		if _, err := c.Overrule(ctx, nil); err != nil {
			return err
		}
	}
}
