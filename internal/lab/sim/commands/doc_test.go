// Package commands has the scenarios of commands that change tenants and groups.
package commands
