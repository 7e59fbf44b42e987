package ids

import (
	"fmt"
	"regexp"
)

// A spreadsheet may write 1020 as "1,020" or "1 020", which in a list would name two other tenants.
var (
	// surelyGrouped goes by a leading zero, which no list has in only some of its IDs.
	surelyGrouped = regexp.MustCompile(`(?:^|\D)([1-9]\d{0,2}(?:[, ]\d{3})*[, ]0\d\d)(?:\D|$)`)
	// maybeGrouped also matches the Indian form, as in 12,34,567.
	maybeGrouped = regexp.MustCompile(`(?:^|\s)([1-9]\d{0,2}(?:,\d{2,3})*,\d{3}),?(?:\s|$)`)
)

// CheckUngrouped refuses a list that has a number with grouped digits, as far as that can be told where commas part the items.
func CheckUngrouped(list string) error { return refuseGrouped(surelyGrouped, list) }

// CheckSpaced is CheckUngrouped for a list whose items are usually parted by spaces. It also refuses "1,507".
func CheckSpaced(list string) error {
	if err := CheckUngrouped(list); err != nil {
		return err
	}
	return refuseGrouped(maybeGrouped, list)
}

func refuseGrouped(grouped *regexp.Regexp, list string) error {
	if match := grouped.FindStringSubmatch(list); match != nil {
		return fmt.Errorf("%q may be one number or several; write each with nothing between its digits and no leading zero, "+
			"and put a space after a comma that parts two", match[1])
	}
	return nil
}
