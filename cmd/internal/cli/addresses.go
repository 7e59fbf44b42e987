package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// listValue is a flag that takes a list, and may be repeated.
type listValue[Item ~string] struct {
	items *[]Item
	read  func(list string) ([]string, error)
	cut   bool // A value ended in a comma.
}

func (v *listValue[Item]) Set(list string) error {
	v.cut = v.cut || strings.HasSuffix(list, ",")
	items, err := v.read(list)
	if err == nil && len(items) == 0 && list != "" {
		return errors.New("the list is empty")
	}
	*v.items = append(*v.items, convert.Strings[Item](items)...)
	return err
}

func (v *listValue[Item]) String() string {
	return strings.Join(convert.Strings[string](*v.items), ",")
}
func (*listValue[Item]) Type() string   { return "list" }
func (v *listValue[Item]) wasCut() bool { return v.cut }

// refuseCutLists catches "--store A, B, C", of which the shell makes a list of one and two arguments for the command to act on.
func refuseCutLists(cmd *cobra.Command, args []string) (err error) {
	goesOn := slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg, ",") })
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		list, canTell := flag.Value.(interface{ wasCut() bool })
		if canTell && flag.Value.Type() == "list" && (list.wasCut() && len(args) > 0 || goesOn) {
			err = fmt.Errorf("the list of --%s ends in a comma, so the rest of it would be taken for arguments\n"+
				"write it without spaces, or put it in quotes", flag.Name)
		}
	})
	return err
}

// addressesFlag adds a flag that takes the addresses of processes.
func addressesFlag[Address ~string](flags *pflag.FlagSet, addresses *[]Address, name, defaultPort, usage string) {
	flags.Var(&listValue[Address]{items: addresses, read: func(list string) ([]string, error) { return address.ParseList(defaultPort, list) }}, name, usage)
}

// storeFlag adds a flag that takes the addresses of the store's members.
func storeFlag[Address ~string](flags *pflag.FlagSet, members *[]Address, name, usage string) {
	flags.Var(&listValue[Address]{items: members, read: readStore}, name, usage)
}

// readStore takes any name with a port, since DNS may be down or behind. But a list of bare words of which DNS knows none is
// more likely a mistake, with which a process would run and never serve.
func readStore(list string) ([]string, error) {
	members, err := address.ParseList(address.StorePort, list)
	if err != nil || len(members) == 0 || strings.Contains(list, ":") {
		return members, err
	}
	for _, host := range address.Split(list) {
		_, err = net.LookupHost(host)
		if err == nil {
			return members, nil
		}
	}
	return nil, fmt.Errorf("that is not a host:port, nor a host that is known: %w", err)
}

// hostsFlag adds a flag that takes host names.
func hostsFlag(flags *pflag.FlagSet, hosts *[]string, name, usage string) {
	flags.Var(&listValue[string]{items: hosts, read: func(list string) ([]string, error) { return address.ParseHosts(list) }}, name, usage)
}

// wordsFlag adds a flag that takes a list of words.
func wordsFlag(flags *pflag.FlagSet, words *[]string, name, usage string) {
	flags.Var(&listValue[string]{items: words, read: func(list string) ([]string, error) { return address.Split(list), nil }}, name, usage)
}

// serverNamed reads a server's address. Unless that has the usual spelling, it is looked for among the cluster's servers.
func serverNamed(text string, outline func(...uint64) (report.Status, error)) (string, error) {
	typed, malformed := address.Parse(address.ServerPort, text)
	if malformed == nil && typed == address.Plain(typed) {
		return typed, nil
	}
	status, err := outline()
	servers := report.List(status.Servers, func(s report.Server) string { return string(s.Address) })
	if slices.Contains(servers, text) { // Whatever a server has registered as, an operator can name it.
		return text, nil
	}
	return address.AsIn(servers, typed), cmp.Or(malformed, err)
}

// respell is serverNamed for the server of a subject, if it has one.
func respell(ctx context.Context, store admin.Client, subject *report.Subject) error {
	if subject.Server == "" {
		return nil
	}
	server, err := serverNamed(string(subject.Server), func(...uint64) (report.Status, error) { return store.Outline(ctx, report.Focus{}) })
	subject.Server = ids.Address(server)
	return err
}
