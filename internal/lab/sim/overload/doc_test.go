// Package overload has the scenarios of overloads, and their end.
package overload
