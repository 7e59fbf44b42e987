// Plot draws the waits around the longest one in a history, as SVG:
//
//	tso bench --fault kill --servers 20 --victim-primaries 120 --history run.hist
//	go run ./experiments/failover run.hist >failover.svg
package main

import (
	"cmp"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	ms                   = time.Millisecond
	before, after, tall  = 200 * ms, 600 * ms, 350 * ms
	left, bottom, height = 70, 390, 440 // In pixels, of which a millisecond is one.
)

func x(due time.Duration) int  { return left + int((due+before)/ms) }
func y(wait time.Duration) int { return bottom - int(wait/ms) }

func label(x, y int, anchor, text string) {
	fmt.Printf(`<text x="%d" y="%d" text-anchor="%s">%s</text>`+"\n", x, y, anchor, text)
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: plot HISTORY")
	}
	calls, err := history.ReadFile(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	worst := slices.MaxFunc(calls, func(a, b history.Call) int { return cmp.Compare(a.Wait(), b.Wait()) })
	fmt.Printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n", x(after)+30, height)
	fmt.Println(`<rect width="100%" height="100%" fill="white"/>`)
	axes()
	label(x(10*ms), y(worst.Wait()), "start", fmt.Sprintf("the longest wait: %d ms", worst.Wait()/ms))
	fmt.Print(`<path stroke="#0072b2" stroke-width="3" stroke-linecap="round" d="`)
	drawn := map[[2]int]bool{}
	for _, c := range calls {
		due := c.Due - worst.Due
		if dot := [2]int{x(due) &^ 1, y(c.Wait()) &^ 1}; due >= -before && due <= after && !drawn[dot] {
			drawn[dot] = true
			fmt.Printf("M%d %dh0", dot[0], dot[1])
		}
	}
	fmt.Println("\"/>\n</svg>")
}

func axes() {
	for wait := time.Duration(0); wait <= tall; wait += 50 * ms {
		fmt.Printf(`<path d="M%d %dH%d" stroke="#ddd"/>`+"\n", left, y(wait), x(after))
		label(left-8, y(wait)+4, "end", fmt.Sprintf("%d ms", wait/ms))
	}
	for due := -before; due <= after; due += 100 * ms {
		label(x(due), bottom+20, "middle", fmt.Sprint(int(due/ms)))
	}
	label(left, 22, "start", "How long each request waited. The slope is the dead server's tenants; the floor is everyone else.")
	label(x((after-before)/2), bottom+40, "middle", "when the request was due, in ms since the server was killed")
}
