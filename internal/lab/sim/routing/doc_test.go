// Package routing has the scenarios of clients that must find a way to a primary.
package routing
