// Sample prints, for each generator's report, the longest wait in milliseconds that a sample of its calls would typically have.
package main

import (
	"flag"
	"fmt"
	"log"

	"github.com/ledgerline/tso/internal/lab/fleet"
)

func main() {
	var window fleet.Window
	calls := flag.Int("calls", 1000, "the size of the sample")
	flag.IntVar(&window.From, "from", 0, "the first second to draw from")
	flag.IntVar(&window.To, "to", 1, "the second after the last")
	flag.Parse()
	for _, path := range flag.Args() {
		report, err := fleet.ReadReport(path)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(report.LongestOf(*calls, window).Milliseconds())
	}
}
