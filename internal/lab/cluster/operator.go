package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const pollInterval = 25 * time.Millisecond

// Run runs an operator command against the cluster and returns its standard
// output. The error of a failed command quotes its standard error, and wraps an
// *exec.ExitError. When ctx ends the command is killed.
func (c *Cluster) Run(ctx context.Context, args ...string) (string, error) {
	var stdout strings.Builder
	_, err := c.RunOn(ctx, nil, &stdout, args...)
	return stdout.String(), err
}

// RunOn is Run on some CPUs, or on any, with a writer for the output. It returns the command's peak memory, as Linux counts
// it: never less than what this process held when it started the command.
func (c *Cluster) RunOn(ctx context.Context, cpus []int, stdout io.Writer, args ...string) (peakRSS int64, _ error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, c.config.Binary, args...)
	if len(cpus) > 0 { // To pin a process, Launch moves a thread of ours to its CPUs, and a crowd of commands would starve that thread.
		list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")
		cmd = exec.CommandContext(ctx, "taskset", append([]string{"-c", list}, cmd.Args...)...)
	}
	cmd.Env = append(c.environment(), "TSO_STORE="+c.StoreFlag(), "TSO_TLS="+c.operator.Dir(), "XDG_STATE_HOME="+c.OperatorHome())
	cmd.Stdout, cmd.Stderr = stdout, &stderr
	err := Launch(cmd, nil)
	if err == nil {
		err = cmd.Wait()
		peakRSS = int64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss) << 10
	}
	if err != nil {
		err = fmt.Errorf("tso %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return peakRSS, err
}

// OperatorHome is where commands keep their notes, as if each cluster's operator had a machine of their own.
func (c *Cluster) OperatorHome() string { return filepath.Join(c.config.Dir, "operator") }

// Init creates groups 1..groups, and deals tenants 1..tenants into them.
func (c *Cluster) Init(ctx context.Context, groups, tenants int) error {
	_, err := c.Run(ctx, "init", "--groups", strconv.Itoa(groups), "--tenants", strconv.Itoa(tenants))
	return err
}

// WaitReady waits until every process is ready, the store has a leader, and the
// catalog shows every server alive.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, p := range c.Processes() {
		if err := p.WaitReady(ctx); err != nil {
			return err
		}
	}
	_, err := c.WaitStatus(ctx, func(s Status) error {
		if s.Store.Leader == "" {
			return errors.New("the store has no leader")
		}
		for _, p := range c.Servers() {
			if !s.Server(p.Address).Alive {
				return fmt.Errorf("%v is not alive in the catalog", p)
			}
		}
		return nil
	})
	return err
}

// final marks an error that waiting cannot cure.
type final struct{ error }

// poll repeats try until it succeeds. If ctx ends first, it reports the last
// failure that was not caused by ctx itself.
func poll(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil || errors.As(err, &final{}) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), last)
		case <-time.After(pollInterval):
		}
	}
}

// CeilingOf returns the highest timestamp that a tenant can have been given so far.
func (c *Cluster) CeilingOf(ctx context.Context, tenant uint64) (uint64, error) {
	shown, err := c.Run(ctx, "tenant", "show", fmt.Sprint(tenant), "--json")
	if err != nil {
		return 0, err
	}
	var detail struct {
		Ceiling uint64 `json:"ceiling,string"`
	}
	err = json.Unmarshal([]byte(shown), &detail)
	return detail.Ceiling, err
}

// PushAhead puts a tenant ahead of real time, so that a test notices if the tenant's next primary starts too low.
// It raises the floor of the tenant's group to the ceiling, which no clock reaches for two seconds or more, and
// then advances the tenant by an hour. It returns the advance's target.
func (c *Cluster) PushAhead(ctx context.Context, tenant uint64) (uint64, error) {
	const hour = 3_600_000 << 18
	ceiling, err := c.CeilingOf(ctx, tenant)
	if err != nil {
		return 0, err
	}
	for _, to := range []uint64{ceiling, ceiling + hour} {
		if _, err := c.Run(ctx, "tenant", "advance", fmt.Sprint(tenant), "--to", fmt.Sprint(to), "--force"); err != nil {
			return 0, err
		}
	}
	return ceiling + hour, nil
}
