// Command tso runs, operates and measures a timestamp oracle cluster.
package main

import "github.com/ledgerline/tso/cmd/internal/cli"

func main() { cli.Main() }
