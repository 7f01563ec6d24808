package discovery

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func someServices(_ context.Context, req adminapi.LookupRequest) (found adminapi.Lookup, err error) {
	switch req {
	case adminapi.LookupRequest{Name: "web"}:
		found.Endpoints = []adminapi.Endpoint{{Cell: "2", Addr: "192.0.2.3:83"}, {Cell: "0", Addr: "192.0.2.1:81"}, {Cell: "1", Addr: "[2001:db8::2]:82"}}
	case adminapi.LookupRequest{Name: "web.v2", Port: "admin"}:
		found.Endpoints = []adminapi.Endpoint{{Cell: "0", Addr: "a1.example:90"}}
	case adminapi.LookupRequest{Name: "large"}:
		for i := range 500 {
			found.Endpoints = append(found.Endpoints, adminapi.Endpoint{Cell: "0", Addr: fmt.Sprint("192.0.2.1:", 1000+i)})
		}
	case adminapi.LookupRequest{Name: "sick"}:
	case adminapi.LookupRequest{Name: "silent"}:
		err = adminapi.Errorf(adminapi.Refused, adminapi.CodeNoScheduler, "no answer")
	default:
		err = adminapi.Errorf(adminapi.NotFound, adminapi.CodeUnknownJob, "no such job")
	}
	return found, err
}

func TestEachNameGetsItsAnswer(t *testing.T) {
	sockets, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go sockets.Serve(t.Context(), Config{Lookup: someServices, Host: "192.0.2.9", Distance: func(cell string) uint16 { return uint16(cell[0] - '0') }})
	ask := func(network, name string, kind uint16) *dns.Msg {
		reply, _, err := (&dns.Client{Net: network, Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name, kind), sockets.Addr())
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	for question, want := range map[string]string{
		"A WEB.job.@":                  "NOERROR; 192.0.2.1; 192.0.2.3",
		"AAAA web.job.@":               "NOERROR; 2001:db8::2",
		"SRV web.job.@":                "NOERROR; 0 1 81 c0000201.addr.@; 1 1 82 20010db8000000000000000000000002.addr.@; 2 1 83 c0000203.addr.@",
		"SRV _admin._tcp.web.v2.job.@": "NOERROR; 0 1 90 a1.example.",
		"A c0000201.addr.@":            "NOERROR; 192.0.2.1",
		"AAAA c0000201.addr.@":         "NOERROR",
		"A sick.job.@":                 "NOERROR",
		"A _tcp.web.job.@":             "NOERROR",
		"A c00002.addr.@":              "NXDOMAIN",
		"NS @":                         "NOERROR; c0000209.addr.@",
		"SOA @":                        "NOERROR; c0000209.addr.@ @ 0 0 0 0 1",
		"ANY @":                        "NOERROR; c0000209.addr.@ @ 0 0 0 0 1",
		"ANY c0000201.addr.@":          "NOERROR; 192.0.2.1",
		"ANY _admin._tcp.web.v2.job.@": "NOERROR; 0 1 90 a1.example.",
		"AXFR @":                       "REFUSED",
		"A @":                          "NOERROR",
		"A job.@":                      "NOERROR",
		"A addr.@":                     "NOERROR",
		"A web.@":                      "NXDOMAIN",
		"A other.job.@":                "NXDOMAIN",
		"A silent.job.@":               "SERVFAIL",
		"A example.com.":               "REFUSED",
	} {
		kind, name, _ := strings.Cut(strings.ReplaceAll(question, "@", zone), " ")
		reply := ask("udp", name, dns.StringToType[kind])
		got := dns.RcodeToString[reply.Rcode]
		for _, record := range reply.Answer {
			got += "; " + strings.TrimPrefix(record.String(), record.Header().String())
		}
		if got = strings.ReplaceAll(got, zone, "@"); got != want {
			t.Errorf("%s: got %q, want %q", question, got, want)
		}
	}
	for version, want := range []int{dns.RcodeSuccess, dns.RcodeBadVers} {
		query := new(dns.Msg).SetQuestion("web"+jobSuffix, dns.TypeA).SetEdns0(largestDatagram, false)
		options := query.IsEdns0()
		options.SetVersion(uint8(version))
		options.Option = append(options.Option, &dns.EDNS0_PADDING{Padding: make([]byte, 2*dns.MinMsgSize)})
		if reply, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(query, sockets.Addr()); err != nil || reply.Rcode != want {
			t.Errorf("a padded question of EDNS version %d got %v (%v)", version, reply, err)
		}
	}
	if short, whole := ask("udp", "large"+jobSuffix, dns.TypeSRV), ask("tcp", "large"+jobSuffix, dns.TypeSRV); !short.Truncated || len(whole.Answer) != 500 {
		t.Errorf("truncated over UDP: %v; records over TCP: %d", short.Truncated, len(whole.Answer))
	}
}

func TestAnOldAnswerServesOnlyWhileNoNewOneComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var silent atomic.Bool
		var lookups atomic.Int32
		c := newCache(t.Context(), func(ctx context.Context, req adminapi.LookupRequest) (adminapi.Lookup, error) {
			if lookups.Add(1); silent.Load() {
				time.Sleep(2 * time.Second)
				req.Name = "silent"
			}
			return someServices(ctx, req)
		})
		web := adminapi.LookupRequest{Name: "web"}
		var refused int
		for i := range 200 {
			c.lookup(t.Context(), web)
			if _, err := c.lookup(t.Context(), adminapi.LookupRequest{Name: fmt.Sprint(i)}); errors.Is(err, errTooManyNames) {
				refused++
			}
		}
		if lookups.Load() != newNamesPerSecond || refused == 0 {
			t.Errorf("a flood made %d lookups, and %d questions were refused", lookups.Load(), refused)
		}
		silent.Store(true)
		time.Sleep(freshFor)
		began := time.Now()
		if found, err := c.lookup(t.Context(), web); len(found) != 3 || time.Since(began) != newsPatience {
			t.Errorf("got %v, %v after %v", found, err, time.Since(began))
		}
		time.Sleep(staleFor)
		if found, err := c.lookup(t.Context(), web); err == nil {
			t.Errorf("got %v, long after the last answer", found)
		}
	})
}

func TestARareQuestionWaitsForASlowLookup(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var lookups atomic.Int32
		c := newCache(t.Context(), func(context.Context, adminapi.LookupRequest) (adminapi.Lookup, error) {
			time.Sleep(time.Second)
			return adminapi.Lookup{Endpoints: make([]adminapi.Endpoint, lookups.Add(1))}, nil
		})
		for want := 1; want <= 2; want++ {
			if found, err := c.lookup(t.Context(), adminapi.LookupRequest{Name: "web"}); len(found) != want {
				t.Errorf("got %d tasks (%v), want %d", len(found), err, want)
			}
			time.Sleep(recentFor)
		}
	})
}
