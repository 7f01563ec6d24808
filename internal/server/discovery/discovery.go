// Package discovery answers DNS questions about services, so that a balancer or any other program can find their healthy
// tasks. docs/jobs/discovery.md lists the names.
package discovery

import (
	"cmp"
	"context"
	"encoding/hex"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	zone       = "cellstone.internal."
	jobSuffix  = ".job." + zone
	addrSuffix = ".addr." + zone // An SRV record must name a host, so each IP address has a name.

	ttlSeconds = 1

	// answerTimeout outlasts a lookup that waits for a dead cell.
	answerTimeout = 4 * time.Second

	// largestDatagram is the most that HAProxy takes over UDP.
	largestDatagram = 8192
)

// Config says how a server finds tasks.
type Config struct {
	// Lookup takes a name in lower case. It finds no task and no error if some service has a name below that one.
	Lookup func(context.Context, adminapi.LookupRequest) (adminapi.Lookup, error)

	// Host is the name or the IP address at which the node is reached. It stands in the zone's NS record.
	Host string

	// Distance is 0 for the node's own cell, 1 for another in its region, and 2 for the rest.
	Distance func(cell string) uint16
}

// A handler is a dns.Handler. It never recurses.
type handler struct {
	ctx   context.Context
	cfg   Config
	cache *cache
}

// ServeDNS implements dns.Handler.
func (h *handler) ServeDNS(w dns.ResponseWriter, query *dns.Msg) {
	ctx, cancel := context.WithTimeout(h.ctx, answerTimeout)
	defer cancel()
	reply := new(dns.Msg).SetReply(query)
	options := query.IsEdns0()
	switch {
	case len(query.Question) != 1:
		reply.Rcode = dns.RcodeFormatError
	case options != nil && options.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	default:
		reply.Rcode = h.answer(ctx, query.Question[0], reply)
	}
	reply.Authoritative = reply.Rcode == dns.RcodeSuccess || reply.Rcode == dns.RcodeNameError
	if reply.Authoritative && len(reply.Answer) == 0 { // Without this, a resolver may remember the absence for an hour.
		reply.Ns = []dns.RR{h.soa()}
	}
	size := dns.MinMsgSize
	if options != nil {
		size = min(int(options.UDPSize()), largestDatagram)
		reply.SetEdns0(largestDatagram, false)
	}
	if w.LocalAddr().Network() == "tcp" {
		size = dns.MaxMsgSize
	}
	reply.Truncate(size)
	w.WriteMsg(reply)
}

// answer fills in a reply's records, and returns its code.
func (h *handler) answer(ctx context.Context, q dns.Question, reply *dns.Msg) (rcode int) {
	name := strings.ToLower(q.Name)
	if q.Qclass != dns.ClassINET || !dns.IsSubDomain(zone, name) || q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR {
		return dns.RcodeRefused
	}
	switch name {
	case zone:
		reply.Answer, reply.Extra = h.apex(q)
		return dns.RcodeSuccess
	case jobSuffix[1:], addrSuffix[1:]:
		return dns.RcodeSuccess
	}
	if encoded, ok := strings.CutSuffix(name, addrSuffix); ok {
		bytes, err := hex.DecodeString(encoded)
		ip, valid := netip.AddrFromSlice(bytes)
		if err != nil || !valid {
			return dns.RcodeNameError
		}
		reply.Answer = addresses(q, []netip.Addr{ip})
		return dns.RcodeSuccess
	}
	service, ok := strings.CutSuffix(name, jobSuffix)
	if !ok {
		return dns.RcodeNameError
	}
	if strings.HasPrefix(service, "_tcp.") {
		return dns.RcodeSuccess // A resolver would take an error to mean that no name below this one exists.
	}
	req := adminapi.LookupRequest{Name: service}
	if port, job, named := strings.Cut(service, "._tcp."); named {
		req = adminapi.LookupRequest{Name: job, Port: strings.TrimPrefix(port, "_")}
	}
	found, err := h.cache.lookup(ctx, req)
	if isAbsence(err) {
		return dns.RcodeNameError
	} else if err != nil {
		return dns.RcodeServerFailure
	}
	switch tasks := h.nearestFirst(found); q.Qtype {
	case dns.TypeSRV, dns.TypeANY: // RFC 8482 lets one type answer for all, but not none.
		reply.Answer, reply.Extra = services(q, tasks)
	case dns.TypeA, dns.TypeAAAA:
		reply.Answer = addresses(q, resolve(ctx, tasks))
	}
	return dns.RcodeSuccess
}

func (h *handler) soa() dns.RR {
	server, _ := nameOf(h.cfg.Host)
	return &dns.SOA{Hdr: header(zone, dns.TypeSOA), Ns: server, Mbox: zone, Minttl: ttlSeconds}
}

// apex returns the zone's own records, which a resolver asks for if the zone is delegated to this node.
func (h *handler) apex(q dns.Question) (answers, extra []dns.RR) {
	switch server, glue := nameOf(h.cfg.Host); q.Qtype {
	case dns.TypeSOA, dns.TypeANY:
		return []dns.RR{h.soa()}, nil
	case dns.TypeNS:
		return []dns.RR{&dns.NS{Hdr: header(zone, dns.TypeNS), Ns: server}}, glue
	}
	return nil, nil
}

// nameOf returns the name that stands for a host in a record, and its address if that name is in this zone.
func nameOf(host string) (name string, glue []dns.RR) {
	ip, err := netip.ParseAddr(host)
	if err != nil {
		return dns.Fqdn(host), nil
	}
	name = hex.EncodeToString(ip.AsSlice()) + addrSuffix
	return name, []dns.RR{address(name, ip)}
}

// A task is where a healthy one listens.
type task struct {
	host           string
	port, distance uint16
}

// nearestFirst shuffles the tasks that are equally near, since many callers take the first.
func (h *handler) nearestFirst(endpoints []adminapi.Endpoint) (tasks []task) {
	for _, e := range endpoints {
		colon := strings.LastIndexByte(e.Addr, ':')
		if port, err := strconv.ParseUint(e.Addr[colon+1:], 10, 16); colon > 0 && err == nil {
			tasks = append(tasks, task{strings.Trim(e.Addr[:colon], "[]"), uint16(port), h.cfg.Distance(e.Cell)})
		}
	}
	rand.Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] })
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(a.distance, b.distance) })
	return tasks
}

func header(name string, kind uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: ttlSeconds}
}

func services(q dns.Question, tasks []task) (answers, extra []dns.RR) {
	for _, t := range tasks {
		target, glue := nameOf(t.host)
		extra = append(extra, glue...)
		answers = append(answers, &dns.SRV{Hdr: header(q.Name, dns.TypeSRV), Priority: t.distance, Weight: 1, Port: t.port, Target: target})
	}
	return answers, dns.Dedup(extra, nil)
}

// resolve leaves out a node that is advertised by a name which has no address.
func resolve(ctx context.Context, tasks []task) (ips []netip.Addr) {
	seen := map[string]bool{}
	for _, t := range tasks {
		if !seen[t.host] {
			seen[t.host] = true
			found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", t.host)
			ips = append(ips, found...)
		}
	}
	return ips
}

// addresses returns a record for each address of the kind that is asked for.
func addresses(q dns.Question, ips []netip.Addr) (records []dns.RR) {
	for _, ip := range ips {
		if record := address(q.Name, ip); record.Header().Rrtype == q.Qtype || q.Qtype == dns.TypeANY {
			records = append(records, record)
		}
	}
	return records
}

func address(name string, ip netip.Addr) dns.RR {
	if ip = ip.Unmap(); ip.Is4() {
		return &dns.A{Hdr: header(name, dns.TypeA), A: ip.AsSlice()}
	}
	return &dns.AAAA{Hdr: header(name, dns.TypeAAAA), AAAA: ip.AsSlice()}
}
