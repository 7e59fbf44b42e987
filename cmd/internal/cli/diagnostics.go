package cli

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/base/logs"
	"github.com/ledgerline/tso/internal/net/local"
)

// withDiagnostics adds the logging and profiling flags to a long-running command. The logger is opened and stored in
// *log before the command runs.
func withDiagnostics(cmd *cobra.Command, log **slog.Logger) *cobra.Command {
	var config logs.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Format, "log-format", "text", "text or json")
	flags.StringVar(&config.Level, "log-level", "info", "debug, info, warn or error")
	run := withProfiler(cmd).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		signal.Ignore(syscall.SIGPIPE) // Otherwise the process would die when its log's reader exits.
		opened, flush, err := logs.Open(os.Stderr, config)
		if err != nil {
			return err
		}
		defer flush()
		*log = opened
		slog.SetDefault(opened) // Libraries then log through the same non-blocking queue.
		return run(cmd, args)
	}
	return cmd
}

// withProfiler adds the profiling flag to a command.
func withProfiler(cmd *cobra.Command) *cobra.Command {
	var profileAt string
	// The profiler shows where CPU and memory go; its cost was not measured. It is off because it asks for no
	// certificate, so any local user can read it. Turn it on while you look into a slow or large process.
	// journal/decisions/sharing.md says how it is guarded.
	cmd.Flags().StringVar(&profileAt, "pprof", "", "serve /debug/pprof/ at this loopback `host:port`")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if profileAt != "" {
			if err := serveProfiles(profileAt, slog.Default()); err != nil {
				return fmt.Errorf("--pprof: %w", err)
			}
		}
		return run(cmd, args)
	}
	return cmd
}

// serveProfiles serves Go's profiler. Only a loopback address is accepted, because the profiler has no
// authentication.
func serveProfiles(address string, log *slog.Logger) error {
	listener, err := local.Listen(address)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	log.Info("serving profiles", "url", fmt.Sprintf("http://%s/debug/pprof/", listener.Addr()))
	go http.Serve(listener, api.RefuseRebinding(mux)) // Runs until the process exits.
	return nil
}
