// Package clocks has the scenarios of wrong clocks, and real time.
package clocks
