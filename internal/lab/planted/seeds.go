package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/tso/internal/lab/sim"
)

const (
	// seedsPerTurn is how many seeds a bug tries before it gives up its core. They take about a second.
	seedsPerTurn = 8
	// maxSiblings is how many siblings of its last catch a bug tries.
	maxSiblings = 1000
)

// cores is shared by the searches for all bugs. It serves them in turn, so the rare bugs are left with every core.
var cores = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))

// lastCatches is what an earlier run with -by seeds printed.
//
//go:embed seeds.txt
var lastCatches string

// catch is a seed that failed, and how. A run with -hunt prints it as JSON.
type catch struct {
	Seed    uint64
	Failure string
}

// Error lets a catch be the cause that ends a search.
func (c catch) Error() string { return c.Failure }

// kind names the promise that was broken.
func (c catch) kind() string {
	kind, _, _ := strings.Cut(c.Failure, ":")
	return kind
}

func (c catch) isOutage() bool { return c.kind() == "no service" || c.kind() == "no store" }

// lastCatch returns the seed that caught the bug before, or zero.
func (b bug) lastCatch() uint64 {
	match := regexp.MustCompile(`caught +` + regexp.QuoteMeta(b.name) + ` +seed (\d+)`).FindStringSubmatch(lastCatches)
	if match == nil {
		return 0
	}
	seed, _ := strconv.ParseUint(match[1], 10, 64)
	return seed
}

// huntOne prints the first of the seeds on the command line that fails, or the zero catch.
func huntOne() error {
	debug.SetGCPercent(800)
	var found catch
	for _, arg := range flag.Args() {
		seed, err := strconv.ParseUint(arg, 10, 64)
		if err != nil {
			return err
		}
		if r := sim.Run(seed, sim.Size{}, nil); r.Err != nil {
			found = catch{seed, r.Err.Error()}
			break
		}
	}
	return json.NewEncoder(os.Stdout).Encode(found)
}

// seeds returns the seeds to try, in order: the one that caught the bug last, and then its siblings in turn with the
// seeds from 1 up.
func (b bug) seeds() (seeds []string) {
	last := b.lastCatch()
	if last != 0 {
		seeds = append(seeds, fmt.Sprint(last))
	}
	for i := uint64(1); i <= uint64(*count); i++ {
		if last != 0 && i <= maxSiblings {
			seeds = append(seeds, fmt.Sprint(last%sim.Kinds+i*sim.Kinds))
		}
		seeds = append(seeds, fmt.Sprint(i))
	}
	return seeds
}

// searchSeeds runs a build of this program with the bug and -hunt, until a seed catches the bug.
func (b bug) searchSeeds(in build) (how string, err error) {
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	var turns sync.WaitGroup
	seeds, tried := b.seeds(), 0
	for tried < len(seeds) && cores.Acquire(ctx, 1) == nil {
		turn := seeds[tried:min(tried+seedsPerTurn, len(seeds))]
		tried += len(turn)
		turns.Go(func() {
			defer cores.Release(1)
			if cause := b.takeTurn(ctx, in, turn); cause != nil {
				stop(cause)
			}
		})
	}
	turns.Wait()
	switch found, caught := errors.AsType[catch](context.Cause(ctx)); {
	case caught:
		return fmt.Sprintf("seed %-19d %s, within %d runs", found.Seed, found.kind(), tried), nil
	case ctx.Err() != nil:
		return "", context.Cause(ctx)
	}
	return "", fmt.Errorf("NOT CAUGHT in %d seeds", tried)
}

// takeTurn runs some seeds with a bug. It returns a catch, another error, or nil if the search must go on.
func (b bug) takeTurn(ctx context.Context, in build, seeds []string) error {
	out, err := runOnOneCore(in.command(ctx, b.name, in.hunter(), append([]string{"-hunt"}, seeds...)...))
	if err != nil {
		return err
	}
	var found catch
	if err := json.Unmarshal(out, &found); err != nil || found.Failure == "" {
		return err
	}
	if clean := sim.Run(found.Seed, sim.Size{}, nil); clean.Err != nil {
		return fmt.Errorf("seed %d fails with no bug planted: %v; try %s", found.Seed, clean.Err, clean.Replay())
	}
	if found.isOutage() && !b.outage {
		return nil // The bug is known to do worse than that, and the judge must see it.
	}
	return found
}

// runOnOneCore runs a command, and returns its standard output.
func runOnOneCore(cmd *exec.Cmd) ([]byte, error) {
	cmd.Env = append(cmd.Env, "GOMAXPROCS=1")
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("%w\n%s", err, exit.Stderr)
	}
	return out, err
}
