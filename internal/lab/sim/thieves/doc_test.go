// Package thieves has the scenarios of servers whose keys are stolen.
package thieves
