package address

import (
	"strings"
	"unicode"
)

// longName is the number of letters, "tso" among them, from which two typing errors still leave a name recognisable.
const longName = 10

// Resembles reports whether a name of a variable or a header seems to be meant as a known one, which begins with "tso". It may
// differ in its case and its punctuation, by a typing error, and by a word before it or after it.
func Resembles(typed, known string) bool {
	typed = strings.ToLower(typed)
	at := strings.Index(typed, "tso")
	if at < 0 {
		return false
	}
	if before := letters(typed[:at]); before != "" && before != "x" && before != "export" {
		return false
	}
	typed, known = typed[at:], letters(strings.ToLower(known))
	typos := 1
	if len(known) >= longName {
		typos = 2
	}
	lastWord := strings.LastIndexAny(typed, "_-")
	return withinTypos(letters(typed), known, typos) || lastWord > 0 && letters(typed[:lastWord]) == known
}

func letters(name string) string {
	return strings.Join(strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), "")
}

// withinTypos reports whether two words differ by at most some letters that are added, dropped, changed or swapped.
func withinTypos(a, b string, typos int) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" || typos == 0 {
		return len(a)+len(b) <= typos
	}
	swapped := len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0]
	typos--
	return withinTypos(a[1:], b, typos) || withinTypos(a, b[1:], typos) || withinTypos(a[1:], b[1:], typos) || swapped && withinTypos(a[2:], b[2:], typos)
}
