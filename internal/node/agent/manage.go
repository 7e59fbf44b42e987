package agent

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/async"
)

// This file has the calls of `tso agent --manage`, which docs/openapi.yaml describes. The package admin finds the leader, and makes
// each change take effect once. manage_callers.go decides who may call, manage_input.go reads the requests, and
// manage_cells.go and manage_store.go find the store.
//
// The flag spares a control plane that is not in Go from writing those retries. It is off because the agent then holds an operator's
// key, and can delete tenants. Turn it on only for the control plane's own agent. See journal/decisions/manage-by-http.md.

// manageFor is how long a call keeps trying. It outlasts a restart of the store, and ends before package api cuts off the response.
const manageFor = 25 * time.Second

// manager answers the calls that manage tenants.
type manager struct {
	client          *tso.Client
	configured      []Cell
	cells           []*managedCell // Nil without --manage.
	trustLocalUsers bool
	order           changeOrder
	probe           func() // It has the Go client look for its cluster, which an idle one may be slow to do.
}

// newManager returns a manager that refuses every call, unless c.Manage is set.
func newManager(c Config, client *tso.Client, probe func()) (*manager, error) {
	m := &manager{client: client, configured: c.allCells(), trustLocalUsers: c.TrustLocalUsers, probe: probe}
	if !c.Manage {
		return m, nil
	}
	m.order.queues = map[tso.TenantID]*changeQueue{}
	for i, cell := range m.configured {
		m.cells = append(m.cells, newManagedCell(cell, async.CellsOf(client)[i]))
	}
	return m, m.checkOwnRole()
}

// prepare connects ahead of the first call.
func (m *manager) prepare(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, manageFor)
	defer cancel()
	for _, cell := range m.cells {
		_, _ = cell.current(ctx) // A call tries again, and reports the failure.
	}
}

func (m *manager) close() {
	for _, cell := range m.cells {
		cell.close()
	}
}

// routes exist without --manage too, since a caller would take a 404 to mean that its tenant is gone.
func (m *manager) routes() map[string]api.Route {
	return map[string]api.Route{
		"PUT /v1/tenants/{id}":          route(m, createTenant),
		"GET /v1/tenants/{id}":          route(m, showTenant),
		"DELETE /v1/tenants/{id}":       route(m, deleteTenant),
		"PUT /v1/tenants/{id}/limit":    route(m, limitTenant),
		"POST /v1/tenants/{id}/advance": route(m, advanceTenant),
	}
}

// route checks a call's caller and input before the call, and words its error.
func route[Input any](m *manager, call func(context.Context, *admin.Client, tso.TenantID, Input) (code int, body any, _ error)) api.Route {
	serve := func(r *http.Request) (code int, body any, _ error) {
		if err := m.authorize(r); err != nil {
			return 0, nil, failure{http.StatusForbidden, err}
		}
		tenant, input, err := readRequest[Input](r)
		if err != nil {
			return 0, nil, failure{http.StatusBadRequest, err}
		}
		ctx, release := endIfClosed(r)
		defer release()
		ctx, cancel := context.WithTimeout(ctx, manageFor)
		defer cancel()
		run := func() error {
			return m.keepTrying(ctx, tenant, mannerOf(r, input), func(store *admin.Client) error {
				ownCode, ownBody, err := call(ctx, store, tenant, input)
				if err == nil {
					code, body = ownCode, withHigherBound(ownBody, body)
				}
				return err
			})
		}
		if r.Method == http.MethodGet {
			err = run()
		} else {
			err = m.order.inTurn(ctx, tenant, run)
		}
		if err != nil && statusOfFailure(err) == http.StatusServiceUnavailable {
			m.probe()
		}
		return code, body, err
	}
	return func(r *http.Request) (int, any) {
		code, body, err := serve(r)
		if moved, is := errors.AsType[*wire.MovedTo](err); is {
			return http.StatusGone, api.MovedBody(err.Error(), moved)
		}
		if err != nil {
			return statusOfFailure(err), map[string]string{"error": flagsToFields.Replace(err.Error())}
		}
		return code, body
	}
}

// manner says how a call finds its cells, and is repeated.
type manner struct {
	toAll     bool // It goes to every cell that has deleted the tenant.
	forced    bool // It may do without a cell that is silent.
	mustBeNew bool // A repeat is refused if an earlier attempt has taken effect.
}

func mannerOf(r *http.Request, input any) manner {
	in, _ := input.(createInput)
	return manner{toAll: r.Method == http.MethodDelete, forced: in == createInput{Force: true}, mustBeNew: in.MustBeNew}
}

// flagsToFields rewords the store's advice, which is written for the operator's commands.
var flagsToFields = strings.NewReplacer("add --force", `add "force": true`, "leave out --must-be-new", `leave out "must_be_new"`)

// failure is an error whose HTTP status is known.
type failure struct {
	code int
	error
}

func (f failure) Unwrap() error { return f.error }

func statusOfFailure(err error) int {
	var known failure
	switch {
	case errors.As(err, &known):
		return known.code
	case errors.Is(err, admin.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, admin.ErrRejected), errors.Is(err, tso.ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, admin.ErrRefused), errors.Is(err, admin.ErrNoBound):
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}

// classify gives the store's refusal a status that depends on whether the tenant exists. It leaves any other error as it is.
func classify(ctx context.Context, store *admin.Client, tenant tso.TenantID, err error, ifExists, ifNot int) error {
	if !errors.Is(err, admin.ErrRefused) {
		return err
	}
	_, lookup := store.Tenant(ctx, tenant)
	switch {
	case lookup == nil:
		return failure{ifExists, err}
	case errors.Is(lookup, admin.ErrNotFound):
		return failure{ifNot, err}
	}
	return lookup
}

type createInput struct {
	Above     decimal `json:"above"`
	Force     bool    `json:"force"`
	MustBeNew bool    `json:"must_be_new"`
}

func createTenant(ctx context.Context, store *admin.Client, tenant tso.TenantID, in createInput) (int, any, error) {
	done, err := store.CreateTenants(ctx, admin.CreateOptions{Above: tso.Timestamp(in.Above), Force: in.Force, MustBeNew: in.MustBeNew}, tenant)
	if in.Above != 0 {
		err = classify(ctx, store, tenant, err, http.StatusConflict, http.StatusBadRequest)
	}
	code := http.StatusOK
	if len(done.Created) > 0 {
		code = http.StatusCreated
	}
	return code, creation{decimal(tenant), decimal(done.AdvancedTo)}, err
}

type creation struct {
	ID         decimal `json:"id"`
	AdvancedTo decimal `json:"advanced_to,omitzero"`
}

type tenantID struct {
	ID decimal `json:"id"`
}

type limit struct {
	Requests uint32 `json:"requests"`
	Values   uint32 `json:"values"`
}

func showTenant(ctx context.Context, store *admin.Client, tenant tso.TenantID, _ struct{}) (int, any, error) {
	seen, err := store.Tenant(ctx, tenant)
	return http.StatusOK, struct {
		ID      decimal `json:"id"`
		Group   decimal `json:"group"`
		Primary string  `json:"primary"`
		Ceiling decimal `json:"ceiling"`
		Limit   limit   `json:"limit"`
	}{decimal(tenant), decimal(seen.Group), seen.Primary, decimal(seen.Ceiling), limit(seen.Limit)}, err
}

type deletion struct {
	ID    decimal `json:"id"`
	Bound decimal `json:"bound"`
}

func deleteTenant(ctx context.Context, store *admin.Client, tenant tso.TenantID, _ struct{}) (int, any, error) {
	done, err := store.DeleteTenants(ctx, admin.DeleteOptions{}, tenant)
	return http.StatusOK, deletion{decimal(tenant), decimal(done.Bound)}, err
}

// withHigherBound returns a cell's answer, unless another cell has given a higher bound for the same deletion.
func withHigherBound(answer, earlier any) any {
	if before, isDeletion := earlier.(deletion); isDeletion && before.Bound > answer.(deletion).Bound {
		return earlier
	}
	return answer
}

type limitInput struct {
	Requests *uint32 `json:"requests"`
	Values   *uint32 `json:"values"`
}

func limitTenant(ctx context.Context, store *admin.Client, tenant tso.TenantID, in limitInput) (int, any, error) {
	if in == (limitInput{}) { // A body that was forgotten must not lift the limit.
		return 0, nil, failure{http.StatusBadRequest, errors.New(`give "requests" or "values", as in {"requests": 1000}; 0 is no cap`)}
	}
	none := new(uint32)
	err := store.LimitTenants(ctx, admin.Limit{Requests: *cmp.Or(in.Requests, none), Values: *cmp.Or(in.Values, none)}, tenant)
	return http.StatusOK, tenantID{decimal(tenant)}, classify(ctx, store, tenant, err, http.StatusConflict, http.StatusNotFound)
}

type advanceInput struct {
	To    decimal `json:"to"`
	Force bool    `json:"force"`
}

func advanceTenant(ctx context.Context, store *admin.Client, tenant tso.TenantID, in advanceInput) (int, any, error) {
	if in.To == 0 {
		return 0, nil, failure{http.StatusBadRequest, errors.New(`give "to", the timestamp to exceed, as in {"to": "471600000000000000"}`)}
	}
	err := store.AdvanceTenant(ctx, admin.AdvanceOptions{Force: in.Force}, tenant, tso.Timestamp(in.To))
	return http.StatusOK, tenantID{decimal(tenant)}, classify(ctx, store, tenant, err, http.StatusBadRequest, http.StatusNotFound)
}
