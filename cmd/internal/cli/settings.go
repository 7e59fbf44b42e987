package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerline/tso/internal/base/address"
)

// setting is a flag's value that reads its text as it was meant, or refuses it. Every flag and variable passes through one.
type setting struct {
	pflag.Value
	name string
}

// readAsMeant makes a setting of each of a command's flags.
func readAsMeant(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, done := flag.Value.(setting); done {
			return
		}
		flag.Value = setting{flag.Value, flag.Name}
		if flag.DefValue == "0s" || flag.DefValue == "[]" { // Help knows these for no default only in pflag's own types.
			flag.DefValue = ""
		}
	})
}

// leadingZeros would make pflag read a number as octal.
var leadingZeros = regexp.MustCompile(`^0+(\d)`)

func (s setting) Set(text string) error {
	if s.Type() == "list" { // Quotes part its items.
		return s.Value.Set(address.Uncommented(text))
	}
	if s.name == "advanced-to" { // No part of it may be dropped unseen, not even a comment.
		return s.Value.Set(text)
	}
	value, err := address.Setting(text)
	switch {
	case s.Type() == "stringArray": // Each has a syntax of its own, with lines and commas, and refuses what does not fit.
		return s.Value.Set(cmp.Or(value, text))
	case err != nil:
		return err
	case strings.ContainsAny(value, "\r\n"):
		return errors.New("it has more than one line")
	case strings.Contains(s.Type(), "int"):
		value = leadingZeros.ReplaceAllString(value, "$1")
	case s.name == "data" || s.name == "dir":
		err = refuseOtherDirectory(value, text, address.Trim(text))
	}
	if err != nil {
		return err
	}
	return s.Value.Set(value)
}

// refuseOtherDirectory keeps a process from starting afresh, if an earlier release has made its directory with the quotes or the
// comment in its name.
func refuseOtherDirectory(meant string, spellings ...string) error {
	for _, literal := range spellings {
		if _, err := os.Stat(literal); err == nil && literal != meant {
			return fmt.Errorf("it is read as %q, but a directory named %q exists, and may hold the data; move that one", meant, literal)
		}
	}
	return nil
}

func (s setting) wasCut() bool {
	list, isList := s.Value.(interface{ wasCut() bool })
	return isList && list.wasCut()
}
