// Package local is the agent's port, which only this machine can reach: a loopback address or a Unix socket.
//
// The agent makes its socket's directory. It refuses one that others can write to, such as /tmp, or that lies behind
// another user's symbolic link. A setgid directory or a default ACL lets those that it names open the socket, but not
// replace it. An agent exits at its start if another has its socket, and makes its socket again if that is deleted.
//
// The agent refuses a port that any user may bind, unless it has --trust-local-users. On Linux those ports begin at
// net.ipv4.ip_unprivileged_port_start, which many containers set to 0. macOS has no such limit.
package local
