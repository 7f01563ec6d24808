package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/checker/internal/history"
)

const serviceTasks = 9

// startJobs runs one service, and a short batch job every other second. finish waits for those to end.
func (r *recorder) startJobs() (finish func(), err error) {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	addr := conn.LocalAddr().String()
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var listener sync.WaitGroup
	listener.Go(func() { r.h.Instances = listen(conn) })

	service := r.h.Name + "-service"
	r.submit(history.Job{Name: service, Tasks: serviceTasks, Service: true}, "--service", "--spread", "cells", "--", program, "task", addr)
	if r.checkout > 0 {
		r.submit(history.Job{Name: r.h.Name + "-checkout", Tasks: r.checkout, Service: true, Checkout: true}, "--service", "--pool", "checkout",
			"--cpu", "4", "--", program, "task", addr)
	}
	r.every(2*time.Second, func() {
		r.wg.Go(func() {
			r.submit(history.Job{Name: fmt.Sprint(r.h.Name, "-", r.ids.Add(1)), Tasks: 2}, "--", program, "task", addr, "3s")
		})
	})

	return func() {
		r.awaitJobs(service)
		time.Sleep(time.Second)
		conn.Close()
		listener.Wait()
		r.gatherEvidence()
		run(r.cellstone, "job", "stop", service, "--detach")
	}, nil
}

// submit runs a job, and repeats that while the outcome is unknown.
func (r *recorder) submit(j history.Job, args ...string) {
	args = append([]string{"job", "run", "--name", j.Name, "--count", fmt.Sprint(j.Tasks), "--request-id", j.Name,
		"--retries", "0", "--cpu", "0.01", "--memory", "64MiB", "--grace", "2s", "--timeout", "5s"}, args...)
	j.Begin, j.Outcome = history.Now(), history.Refused
	for range 3 {
		_, exit := run(r.cellstone, args...)
		if exit == 0 {
			j.Outcome = history.OK
		} else if exit != 2 && exit != 3 {
			j.Outcome = history.Unknown
		}
		if j.Outcome != history.Unknown {
			break
		}
	}
	j.End = history.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Jobs = append(r.h.Jobs, j)
}

// awaitJobs waits until the batch jobs have ended, and each task of the service runs.
func (r *recorder) awaitJobs(service string) {
	for end, open := time.Now().Add(r.settle), true; open && time.Now().Before(end); time.Sleep(time.Second) {
		var list struct{ Jobs []history.Job }
		out, _ := run(r.cellstone, "job", "list", "--json")
		json.Unmarshal(out, &list)
		states := map[string]string{}
		for _, j := range list.Jobs {
			states[j.Name] = j.State
		}
		open = false
		for i := range r.h.Jobs {
			j := &r.h.Jobs[i]
			j.State = states[j.Name]
			open = open || j.State == "" && j.Outcome == history.OK || j.State == "queued" || j.State == "running" && !j.Service
		}
	}
	r.insist(func() error { // A service's task may be between two runs.
		var status struct{ Tasks []struct{ State string } }
		out, _ := run(r.cellstone, "job", "status", service, "--json")
		if json.Unmarshal(out, &status) != nil ||
			slices.ContainsFunc(status.Tasks, func(t struct{ State string }) bool { return t.State != "running" }) {
			return errors.New("not yet")
		}
		return nil
	})
}

// gatherEvidence keeps the status and the output of each job that was not heard to succeed.
func (r *recorder) gatherEvidence() {
	end := time.Now().Add(20 * time.Second)
	for i, j := range r.h.Jobs {
		done := map[int]bool{}
		for _, in := range r.h.Instances {
			if in.Job == j.Name && in.Done {
				done[in.Task] = true
			}
		}
		if time.Now().Before(end) && j.Outcome == history.OK && !j.Checkout && (j.Service || len(done) < j.Tasks || j.State != "succeeded") {
			status, _ := run(r.cellstone, "job", "status", j.Name, "--json")
			logs, _ := run(r.cellstone, "job", "logs", j.Name, "-v")
			r.h.Jobs[i].Evidence = string(status) + string(logs)
		}
	}
}

// listen collects the reports of tasks until conn is closed.
func listen(conn net.PacketConn) (all []history.Instance) {
	index := map[int64]int{}
	for buf := make([]byte, 1024); ; {
		n, from, err := conn.ReadFrom(buf)
		if err != nil {
			return all
		}
		var in history.Instance
		if json.Unmarshal(buf[:n], &in) != nil {
			continue
		}
		if i, ok := index[in.Nonce]; !ok {
			in.First, index[in.Nonce] = history.Now(), len(all)
			all = append(all, in)
		} else if in.Last >= all[i].Last {
			in.First, in.Done = all[i].First, in.Done || all[i].Done
			all[i] = in
		}
		conn.WriteTo(fmt.Appendf(nil, `{"Nonce":%d,"Last":%d,"Done":%t}`, in.Nonce, history.Now(), in.Done), from)
	}
}
