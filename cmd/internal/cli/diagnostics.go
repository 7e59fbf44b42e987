package cli

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/base/logs"
)

// diagnosed gives a long-running process its log, which it puts in *log before cmd runs, and its profiler.
func diagnosed(cmd *cobra.Command, log **slog.Logger) *cobra.Command {
	var config logs.Config
	var profileAt string
	flags := cmd.Flags()
	flags.StringVar(&config.Format, "log-format", "text", "text or json")
	flags.StringVar(&config.Level, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&profileAt, "pprof", "", "serve /debug/pprof/ at this loopback `host:port`")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		signal.Ignore(syscall.SIGPIPE) // Or the process would die with the reader of its log.
		opened, flush, err := logs.Open(os.Stderr, config)
		if err != nil {
			return err
		}
		defer flush()
		*log = opened
		slog.SetDefault(opened) // So that no library writes past the queue.
		if profileAt != "" {
			if err := serveProfiles(profileAt, opened); err != nil {
				return fmt.Errorf("--pprof: %w", err)
			}
		}
		return run(cmd, args)
	}
	return cmd
}

// serveProfiles keeps to loopback, because it asks nobody who they are.
func serveProfiles(address string, log *slog.Logger) error {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !at.IP.IsLoopback() {
		return fmt.Errorf("%q is not a loopback host:port, such as 127.0.0.1:6060", address)
	}
	listener, err := net.ListenTCP("tcp", at)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	log.Info("serving profiles", "url", fmt.Sprintf("http://%s/debug/pprof/", listener.Addr()))
	go http.Serve(listener, mux) // Until the process ends.
	return nil
}
