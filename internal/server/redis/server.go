package redis

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// These commands touch no key. They are what clients send as they connect.

func ping(_ string, args []string) plan {
	if len(args) == 0 {
		return always(resp.Status("PONG"))
	}
	return always(resp.Bulk(args[0]))
}

func selectDatabase(_ string, args []string) plan {
	if args[0] != "0" {
		return always(resp.Errorf("ERR DB index is out of range: there is only 0. For another table, give its name as the user in AUTH"))
	}
	return always(resp.OK)
}

func info(string, []string) plan {
	return always(resp.Bulk(strings.Join([]string{
		"# Server", "server_name:cellstone", "redis_version:" + redisVersion, "redis_mode:standalone", "",
		"# Persistence", "loading:0", "",
		"# Replication", "role:master", "",
		"# Cluster", "cluster_enabled:0", "",
	}, "\r\n")))
}

// settings are those of the Redis that would be most like this listener.
var settings = map[string]string{"appendonly": "yes", "appendfsync": "always", "databases": "1", "maxmemory-policy": "noeviction", "save": ""}

func config(name string, args []string) plan {
	if !strings.EqualFold(args[0], "GET") {
		return always(unknownSubcommand(name, args[0]))
	}
	var found []resp.Reply
	for _, setting := range slices.Sorted(maps.Keys(settings)) {
		if slices.ContainsFunc(args[1:], func(pattern string) bool { ok, _ := path.Match(strings.ToLower(pattern), setting); return ok }) {
			found = append(found, resp.Bulk(setting), resp.Bulk(settings[setting]))
		}
	}
	return always(resp.Map(found...))
}

func (c *conn) client(args []string) {
	switch sub := strings.ToUpper(args[0]); {
	case sub == "ID" && len(args) == 1:
		c.reply(resp.Int(c.id))
	case sub == "GETNAME" && len(args) == 1:
		c.reply(showValue(entry{found: c.name != "", value: c.name}))
	case sub == "SETNAME" && len(args) == 2:
		c.reply(c.setName(args[1]))
	case sub == "SETINFO" && len(args) == 3:
		c.reply(resp.OK)
	default:
		c.reply(unknownSubcommand("CLIENT", args[0]))
	}
}

func (c *conn) setName(name string) resp.Reply {
	const longest = 1 << 10
	if len(name) > longest {
		return resp.Errorf("ERR a name has at most %d bytes", longest)
	}
	c.name = name
	return resp.OK
}

func (c *conn) quit([]string) {
	c.reply(resp.OK)
	c.leaving = true
}
