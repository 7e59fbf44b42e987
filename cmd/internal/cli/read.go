package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/report"
)

// read makes cmd a command that prints part of the cluster's state. A script will act on that, so it must come from the store's
// leader, unless the operator asks for less.
func read(cmd *cobra.Command, run func(ctx context.Context, store admin.Client, args []string) (result, error)) *cobra.Command {
	// --stale-ok gives an answer in an outage; there is nothing to measure. It is off because the answer may lack confirmed
	// commands. Turn it on to look at a store that has no leader. See journal/bugs/stale-list.md.
	staleOK := cmd.Flags().Bool("stale-ok", false, "if the store has no leader, print what one member last knew")
	return inspect(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		var caveat string
		store.LeaderOnly, store.OnUnconfirmed = !*staleOK, func(text string) { caveat = text }
		r, err := run(ctx, store, args)
		if caveat != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), caveat)
		}
		if caveat != "" && wantsJSON(cmd) {
			r.json = markedUnconfirmed(r.json)
		}
		return r, err
	})
}

// inspect is operate for a command that may print one member's word. It then fails, so that no script acts on a thief's answer.
func inspect(cmd *cobra.Command, run func(ctx context.Context, store admin.Client, args []string) (result, error)) *cobra.Command {
	var doubt error
	cmd.PostRunE = func(*cobra.Command, []string) error { return doubt }
	return operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		r, err := run(ctx, store, args)
		if store.Unvetted() {
			doubt = errors.New("this is one member's word, and no other has answered to say that its key is not revoked")
		}
		return r, err
	})
}

// view makes cmd a read of something about the store or the servers.
func view(cmd *cobra.Command, format func(report.Status) result) *cobra.Command {
	return read(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		status, err := store.Outline(ctx, report.Focus{})
		if err != nil {
			return result{}, err
		}
		return format(status), nil
	})
}

// markedUnconfirmed returns a result's JSON, which is an object with some fields, with one more at its start.
func markedUnconfirmed(value any) any {
	if output, isLong := value.(long); isLong {
		return long{output.listing, func(out io.Writer) error { return output.write(&markingWriter{out: out}) }}
	}
	return marked{value}
}

func mark(object []byte) []byte {
	return bytes.Replace(object, []byte("{"), []byte(`{"unconfirmed":true,`), 1)
}

type marked struct{ value any }

func (m marked) MarshalJSON() ([]byte, error) {
	object, err := json.Marshal(m.value)
	return mark(object), err
}

// markingWriter marks an object that is written in pieces.
type markingWriter struct {
	out   io.Writer
	begun bool
}

func (w *markingWriter) Write(piece []byte) (int, error) {
	if w.begun {
		return w.out.Write(piece)
	}
	w.begun = true
	_, err := w.out.Write(mark(piece))
	return len(piece), err
}
