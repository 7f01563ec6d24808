//go:build e2e

package main

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
)

const withDNS = "--node-flag=--dns-listen=127.0.0.1:0"

// resolver returns the address at which the first node answers DNS.
func (sh shell) resolver() string {
	nodes, err := sh.fleet().Nodes()
	sh.must(err)
	log, err := os.ReadFile(nodes[0].LogFile)
	sh.must(err)
	return string(regexp.MustCompile(`answering DNS.* addr=(\S+)`).FindSubmatch(log)[1])
}

// balanceService starts HAProxy for a service, and returns its address. The header Task-Addr says which task answered.
func (sh shell) balanceService(service string) string {
	config, err := os.ReadFile("../../deploy/haproxy/service.cfg")
	sh.must(err)
	config = append(config, "    http-response set-header Task-Addr %si:%sp\n"...)
	return sh.startHAProxy(config, "SERVICE_BIND=fd@3", "SERVICE="+service, "CELLSTONE_DNS="+sh.resolver())
}

func TestHAProxyFindsAServiceByDNS(t *testing.T) {
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=1", withDNS)
	balancer := sh.balanceService("web")

	awaitTasks := func(want ...string) {
		sh.eventually("HAProxy uses just the tasks "+strings.Join(want, " "), func() bool {
			answered := map[string]bool{}
			for range 12 {
				resp, err := http.Get("http://" + balancer + "/task")
				sh.must(err)
				body, _ := io.ReadAll(resp.Body)
				resp.Body.Close()
				answered[string(body)] = true
			}
			return slices.Equal(slices.Sorted(maps.Keys(answered)), want)
		})
	}
	sh.withStdin(`{name: web, kind: service, count: 2, ports: http, health: {http: /task},
  command: 'printf $CELLSTONE_TASK > task; exec python3 -m http.server --bind $CELLSTONE_HOST $CELLSTONE_PORT_HTTP'}`).ok("job", "run", "-")
	awaitTasks("0", "1")
	sh.ok("job", "scale", "web", "3")
	awaitTasks("0", "1", "2")
	sh.ok("job", "scale", "web", "1")
	awaitTasks("0")
}

func TestHAProxyBalancesTheCheckoutExample(t *testing.T) {
	const stock, tasks = 100_000, 3
	dir := scratch(t)
	if out, err := gocmd.Command(t.Context(), "build", "-o", dir, "../../examples/checkout").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	sh := newFleet(t, "--nodes=3", "--batch=0", withDNS)
	sh.ok("inventory", "create", "default")
	sh.ok("stock", "add", "mug", "--by="+strconv.Itoa(stock))
	spec, err := os.ReadFile("../../examples/checkout/job.yaml")
	sh.must(err)
	sh.withStdin(strings.NewReplacer("/usr/local/bin", dir, "count: 6", "count: "+strconv.Itoa(tasks)).Replace(string(spec))).ok("job", "run", "-")
	balancer := sh.balanceService("checkout")

	orders, sellers := 0, map[string]bool{}
	sh.eventually("every task has taken an order", func() bool {
		customer := "east-1:" + strconv.Itoa(orders)
		id := strings.TrimSpace(sh.text("cart", "new", "--cell=east-1", "--customer="+customer).exits(0).stdout)
		sh.eventually("the order is placed", func() bool {
			req, err := http.NewRequest(http.MethodPut, "http://"+balancer+"/orders/"+id, strings.NewReader(`{"lines":[{"item":"mug","quantity":1}],"payment":"p"}`))
			sh.must(err)
			req.Header.Set("Customer", customer)
			resp, err := http.DefaultClient.Do(req)
			if err != nil {
				return false
			}
			resp.Body.Close()
			if resp.StatusCode == http.StatusOK {
				sellers[resp.Header.Get("Task-Addr")] = true
			}
			return resp.StatusCode == http.StatusOK
		})
		orders++
		return len(sellers) >= tasks
	})
	if left := strings.TrimSpace(sh.text("stock", "get", "mug").exits(0).stdout); left != strconv.Itoa(stock-orders) {
		t.Errorf("%s mugs of %d are left after %d orders", left, stock, orders)
	}
}

func TestDNSFindsAServiceInAnyCaseAndDeniesNoNameAboveIt(t *testing.T) {
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=1", withDNS)
	sh.ok("job", "run", "--name=Shop.eu", "--service", "--port=http", "--wait", "--", "sleep", "1000")
	for name, want := range map[string]string{"shop.EU": "NOERROR 1", "eu": "NOERROR 0", "u": "NXDOMAIN 0", "_http._tcp.eu": "NXDOMAIN 0"} {
		sh.eventually(name+" gets "+want, func() bool {
			reply, err := dns.Exchange(new(dns.Msg).SetQuestion(name+".job.cellstone.internal.", dns.TypeSRV), sh.resolver())
			return err == nil && fmt.Sprint(dns.RcodeToString[reply.Rcode], " ", len(reply.Answer)) == want
		})
	}
}

func TestATeamCannotTakeAServicesCallersByAnotherCase(t *testing.T) {
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=1", "--tls", "--node-flag=--trust-tasks", withDNS)
	sh.ok("job", "run", "--name=Shop", "--service", "--port=http", "--wait", "--", "sleep", "1000")
	team := "--token=" + sh.ok("token", "create", "search", "--role=jobs:search").object()["token"].(string)
	for _, name := range []string{"shop", "SHOP"} {
		sh.run("job", "run", team, "--name="+name, "--service", "--port=http", "--", "sleep", "1000").fails(3, "forbidden")
	}
	sh.ok("job", "run", team, "--name=shop", "--service", "--", "sleep", "1000")
	sh.eventually("a namesake without ports hides nothing", func() bool {
		reply, err := dns.Exchange(new(dns.Msg).SetQuestion("shop.job.cellstone.internal.", dns.TypeSRV), sh.resolver())
		return err == nil && len(reply.Answer) == 1
	})

	// Nor can it take them with a name that it had earlier, by running that again or by a rollback.
	service := func(name string, flags ...string) []string {
		return slices.Concat([]string{"job", "run", "--name=" + name, "--service"}, flags, []string{"--", "sleep", "1000"})
	}
	sh.ok(service("cart", team, "--port=http")...)
	sh.ok("job", "stop", "cart")
	sh.ok(service("Cart", "--port=http")...)
	sh.run(service("cart", team, "--port=http")...).fails(3, "forbidden")

	sh.ok(service("pay", team, "--port=http", "--wait")...)
	sh.ok(service("pay", team, "--wait")...)
	other := "--token=" + sh.ok("token", "create", "billing", "--role=jobs:billing").object()["token"].(string)
	sh.run(service("Pay", other, "--port=http")...).fails(3, "forbidden")

	// Nor by submitting at the same moment as the other.
	for i := range 8 {
		var both sync.WaitGroup
		var lower, upper reply
		both.Go(func() { lower = sh.run(service(fmt.Sprint("stock-", i), team, "--port=http", "--count=0")...) })
		both.Go(func() { upper = sh.run(service(fmt.Sprint("Stock-", i), other, "--port=http", "--count=0")...) })
		if both.Wait(); lower.exit == 0 && upper.exit == 0 {
			t.Errorf("two teams have got one name:\n%v%v", lower, upper)
		}
	}
}
