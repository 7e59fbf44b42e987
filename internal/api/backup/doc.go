// Package backup encodes, decodes and saves the file that holds a catalog's backup. The layout is:
//
//	magic (4) | version (1) | body | SHA-256 of the preceding bytes (32)
//
// Every version must keep this layout, because the checksum distinguishes a newer format from a corrupted file.
//
// A backup holds the groups, their tenants, limits, pins and splits, the drained servers, the revoked keys, and a bound
// on all timestamps. While the store cannot commit, a backup may hold a command that timed out, and that later backups
// lack. A backup that is made from a member's directory has every command on that disk, even one that timed out.
//
// A file is replaced only by a later backup that has all its commands, of the same cluster or of the one that was
// restored from it. If that cannot be told, the earlier file is kept as FILE.kept-*, and the command says so.
package backup
