package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// eagerInterval is the pace of checks until the first one passes.
const eagerInterval = 100 * time.Millisecond

// vitals turn the results of checks into a verdict.
type vitals struct {
	check    job.Health
	passed   bool // Ever.
	failures int  // In a row.
}

// note takes the result of a check that began so long after the first.
func (v *vitals) note(ok bool, age time.Duration) (healthy, hopeless bool) {
	if v.failures++; ok {
		v.passed, v.failures = true, 0
	}
	if !v.passed {
		return false, age >= time.Duration(v.check.Startup)
	}
	// One failure is forgiven: it may be the node that was paused.
	hopeless = v.failures >= v.check.Failures
	return v.failures < 2 && !hopeless, hopeless
}

func (v *vitals) pause() time.Duration {
	if !v.passed {
		return min(eagerInterval, time.Duration(v.check.Interval))
	}
	return time.Duration(v.check.Interval)
}

// checkHealth gives the task notice if it is hopeless. Checks end at any notice, since a task may then close its ports.
func (r *run) checkHealth(ctx context.Context) {
	v := vitals{check: *r.record.Health}
	addr := net.JoinHostPort(r.site.host, strconv.Itoa(r.record.Ports[v.check.Port]))
	for first := time.Now(); ; {
		age := time.Since(first)
		err := probe(ctx, addr, v.check)
		if ctx.Err() != nil || r.currentTerms().Cause != "" {
			return
		}
		healthy, hopeless := v.note(err == nil, age)
		var reason string
		if !healthy {
			reason = brief(fmt.Sprint("its health check fails: ", err))
		}
		r.update(func(report *job.Report) { report.Healthy, report.Reason = healthy, reason })
		if hopeless {
			r.giveNotice(supervisor.Unhealthy, reason)
			return
		}
		select {
		case <-time.After(v.pause()):
		case <-ctx.Done():
		}
	}
}

// checker uses no proxy, keeps no connection, and follows no redirect.
var checker = &http.Transport{DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10}

func probe(ctx context.Context, addr string, check job.Health) error {
	ctx, cancel := context.WithTimeoutCause(ctx, time.Duration(check.Timeout), fmt.Errorf("no answer came within %v", check.Timeout))
	defer cancel()
	if check.HTTP == "" {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			conn.Close()
		}
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+check.HTTP, nil)
	if err != nil {
		return err
	}
	resp, err := checker.RoundTrip(req)
	if err != nil {
		return err
	}
	resp.Body.Close()
	if resp.StatusCode >= http.StatusBadRequest {
		return errors.New(check.HTTP + " answered " + resp.Status)
	}
	return nil
}
