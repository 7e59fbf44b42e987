package address

import (
	"errors"
	"regexp"
	"strings"
	"unicode"
)

// A shell takes the quotes and the comment off a value. Docker's --env-file, systemd and a manifest each leave some of them on.

var (
	quoted = regexp.MustCompile(`^(?:'([^']*)'|"([^"]*)"|“([^”]*)”|‘([^’]*)’)(?:\s+#[^\r\n]*)*$`)
	// comment needs a space on both sides of its mark, since "rack #4" may be a name.
	comment    = regexp.MustCompile(`(?m)(^|[\s\p{Z}])#+([ \t].*)?$`)
	doubtful   = regexp.MustCompile(`[\s\p{Z}](#|;|//)|[;,]$`)
	unexpanded = regexp.MustCompile(`^~|\$[({\pL_]`)
)

const quotes = "\"'“”‘’`"

// Uncommented returns a text without the comments that end its lines.
func Uncommented(text string) string {
	return comment.ReplaceAllString(strings.ReplaceAll(text, "\r", "\n"), "$1")
}

// Unquoted returns a word without the padding and the quotes at its ends.
func Unquoted(word string) string { return Trim(strings.Trim(Trim(word), quotes)) }

// Setting returns one value as it was meant: without its padding, its quotes and its comment. It refuses what could be meant in
// two ways. Whatever stands in single quotes is taken as it is.
func Setting(text string) (string, error) {
	text = Trim(text)
	value := Trim(Uncommented(text))
	switch parts := quoted.FindStringSubmatch(text); {
	case parts != nil && parts[1] != "":
		return parts[1], nil
	case parts != nil:
		value = Trim(strings.Join(parts[1:], ""))
	case doubtful.MatchString(value):
		return "", errors.New("its end may be a comment or a separator; take that off, or put the value in single quotes")
	}
	switch {
	case strings.Trim(value, quotes) != value || strings.Contains(value, `"`):
		return "", errors.New("it has a stray quote; put one pair around the whole value, or none")
	case unexpanded.MatchString(value):
		return "", errors.New("nothing has expanded its ~ or $; write it out, or put the value in single quotes")
	case strings.HasPrefix(value, "--"):
		return "", errors.New("that is a flag, so the value seems to be missing")
	case strings.ContainsFunc(value, func(r rune) bool { return unicode.IsControl(r) && !strings.ContainsRune("\t\r\n", r) }):
		return "", errors.New("it has a control character")
	}
	return value, nil
}
