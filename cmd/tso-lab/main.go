// Command tso-lab tries to break the oracle: in a simulator, or as real processes. It is not for production machines.
package main

import "github.com/ledgerline/tso/cmd/internal/cli"

func main() { cli.LabMain(simCommand(), chaosCommand()) }
