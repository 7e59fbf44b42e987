package cli

import (
	"github.com/spf13/cobra"
)

func init() {
	drain := change(&cobra.Command{
		Use:   "drain SERVER",
		Short: "Hand over all of a server's primaries, and keep new ones away",
		Long: `Drain hands over all of a server's primaries, and keeps new ones away unless their other members fail,
or have failed in the last half minute.
The server stays drained, even if it restarts, until it is undrained or removed.
A plain restart does not need it: SIGTERM hands over too.`,
		Example: `  tso server drain 127.0.0.1:7101`,
	}, func(req *draft, args []string) (string, error) {
		server, err := serverNamed(args[0], req.before)
		if err != nil {
			return "", err
		}
		return "drained " + server, req.DrainServer(req.ctx, server)
	})
	undrain := change(&cobra.Command{
		Use:     "undrain SERVER",
		Short:   "Let a drained server be given primaries again",
		Example: `  tso server undrain 127.0.0.1:7101`,
	}, func(req *draft, args []string) (string, error) {
		server, err := serverNamed(args[0], req.before)
		if err != nil {
			return "", err
		}
		return "undrained " + server, req.UndrainServer(req.ctx, server)
	})
	remove := change(&cobra.Command{
		Use:   "remove SERVER",
		Short: "Forget a server that has left",
		Long: `Remove forgets a server that has stopped, so that status and alerts no longer count it as down.
Stop the server first, with SIGTERM. If it is ever started again, it registers as a new server.`,
		Example: `  tso server remove 127.0.0.1:7101`,
	}, func(req *draft, args []string) (string, error) {
		server, err := serverNamed(args[0], req.before)
		if err != nil {
			return "", err
		}
		return "forgotten " + server, req.RemoveServer(req.ctx, server)
	})
	root.AddCommand(family("server", "List, show, drain, undrain and remove timestamp servers", serverList(), serverShow(), drain, undrain, remove))
}
