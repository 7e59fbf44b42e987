package address

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/ledgerline/tso/internal/base/ids"
)

// The ports of an address that names none. They are those of `tso dev`, and of every document.
const (
	StorePort  = "7001"
	ServerPort = "7101"
	NoPort     = "" // The address must have a port of its own.
)

// schemes are those that other tools put before a host. They say nothing here, since one port serves every protocol.
var schemes = []string{"http", "https", "grpc", "grpcs", "tcp", "udp", "dns", "tso"}

var (
	// hostName allows underscores, as resolvers do.
	hostName = regexp.MustCompile(`^([\w-]{1,63}\.)*[\w-]+\.?$`)
	// mistypedNumber is an IP, a range of them or a port. A longer number may be a container's name.
	mistypedNumber = regexp.MustCompile(`^(\d{1,5}|\d*\.[\d.-]*)$`)
)

// isPadding is true of spaces, and of what cannot be seen, such as a byte order mark.
func isPadding(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

// Trim returns a name or a setting without the padding around it.
func Trim(text string) string { return strings.TrimFunc(text, isPadding) }

// Split returns the items of some lists. Commas, semicolons, spaces and lines part them, and so do the quotes that Docker
// leaves in the values of an environment file.
func Split(lists ...string) []string {
	return strings.FieldsFunc(strings.Join(lists, ","), func(r rune) bool { return isPadding(r) || strings.ContainsRune(`,;"'`, r) })
}

// ParseList is Parse for each item of some lists.
func ParseList(defaultPort string, lists ...string) (all []string, _ error) {
	for _, item := range Split(lists...) {
		parsed, err := Parse(defaultPort, item)
		if err != nil {
			return nil, err
		}
		all = append(all, parsed)
	}
	return all, nil
}

// Parse returns the host:port of one process, as others dial it.
func Parse(defaultPort, text string) (string, error) {
	host, port, err := cut(defaultPort, text)
	switch ip, _ := netip.ParseAddr(host); {
	case err != nil:
		return "", err
	case strings.Trim(port, "0") == "":
		return "", fmt.Errorf("%q has no usable port", text)
	case host == "" || ip.IsUnspecified() || ip.IsMulticast():
		return "", fmt.Errorf("%q names no one machine; give the address that others reach the process by", text)
	}
	return joinAsIn(text, host, port), nil
}

// ParseListen is Parse for an address to bind, whose host may be every IP and whose port may be 0.
func ParseListen(defaultPort, text string) (string, error) {
	host, port, err := cut(defaultPort, text)
	if err != nil {
		return "", err
	}
	return joinAsIn(text, host, port), nil
}

// joinAsIn keeps brackets that a host does not need. A template that serves both IP versions puts every host in them.
func joinAsIn(text, host, port string) string {
	if strings.Contains(text, "[") {
		return "[" + host + "]:" + port
	}
	return net.JoinHostPort(host, port)
}

// ParseHosts returns the hosts in some lists, without their ports. A name may begin with "*.".
func ParseHosts(lists ...string) (hosts []string, _ error) {
	for _, item := range Split(lists...) {
		if isIP(item) { // No port is wanted, so the end of an IPv6 address is not taken for one.
			hosts = append(hosts, item)
			continue
		}
		name, isWildcard := strings.CutPrefix(item, "*.")
		parsed, err := Parse(StorePort, name)
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(parsed)
		if isWildcard {
			host = "*." + host
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func cut(defaultPort, text string) (host, port string, _ error) {
	items := Split(text)
	if len(items) != 1 {
		return "", "", fmt.Errorf("%.200q is not one host:port", text)
	}
	host, port, err := cutItem(defaultPort, items[0])
	if err != nil {
		return "", "", fmt.Errorf("%.200q is not a host:port: %w", items[0], err)
	}
	return host, port, nil
}

func cutItem(defaultPort, item string) (host, port string, err error) {
	if scheme, rest, found := strings.Cut(item, "://"); found {
		if !slices.Contains(schemes, strings.ToLower(scheme)) {
			return "", "", fmt.Errorf("leave out %s://", scheme)
		}
		item = strings.TrimPrefix(rest, "/")
	}
	item = strings.TrimSuffix(item, "/")
	if strings.ContainsAny(item, "/@?#") {
		return "", "", errors.New("an address has no user, path or query")
	}
	host, port, err = cutPort(item, defaultPort)
	if err != nil {
		return "", "", err
	}
	if host == "*" {
		host = ""
	}
	_, notIP := netip.ParseAddr(host)
	_, badPort := net.LookupPort("tcp", port)
	switch {
	case host != "" && notIP != nil && (!hostName.MatchString(host) || mistypedNumber.MatchString(host)):
		return "", "", fmt.Errorf("%q is neither an IP nor a host name", host)
	case port == "":
		return "", "", errors.New("it has no port")
	case badPort != nil || !unicode.In(rune(port[0]), unicode.Digit, unicode.Letter):
		return "", "", errors.New("a port is a number up to 65535")
	case len(net.JoinHostPort(host, port)) > ids.MaxNameBytes:
		return "", "", fmt.Errorf("it is over %d bytes", ids.MaxNameBytes)
	}
	return host, port, nil
}

func cutPort(item, defaultPort string) (host, port string, err error) {
	colon := strings.LastIndexByte(item, ':')
	switch {
	case colon < 0:
		return item, defaultPort, nil
	case strings.HasPrefix(item, "[") && strings.HasSuffix(item, "]"):
		return item[1 : len(item)-1], defaultPort, nil
	case isIP(item[:colon]) && strings.Count(item, ":") > 1: // The end may be a port, or part of the IP.
		return "", "", fmt.Errorf("put an IPv6 address in brackets, as in [%s]%s", item[:colon], item[colon:])
	case isIP(item):
		return item, defaultPort, nil
	}
	host, port, err = net.SplitHostPort(item)
	if malformed, is := errors.AsType[*net.AddrError](err); is {
		err = errors.New(malformed.Err)
	}
	return host, port, err
}

func isIP(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil
}

// Same reports whether two addresses differ only in spelling, such as in their case.
func Same[A ~string](a, b A) bool { return a == b || Plain(string(a)) == Plain(string(b)) }

// Plain returns the usual spelling of an address.
func Plain(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return address
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return net.JoinHostPort(ip.Unmap().String(), port)
	}
	return net.JoinHostPort(strings.ToLower(strings.TrimSuffix(host, ".")), port)
}

// AsIn returns an address as a list spells it, or unchanged if the list lacks it.
func AsIn[A ~string](known []A, typed A) A {
	at := slices.IndexFunc(known, func(a A) bool { return Same(a, typed) })
	if at < 0 || slices.Contains(known, typed) {
		return typed
	}
	return known[at]
}
