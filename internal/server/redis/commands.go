package redis

import (
	"math"

	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// A command has either a plan, which MULTI can queue, or an act on its connection.
// Neither may keep the slice of arguments.
type command struct {
	min, max   int // Arguments, after its name.
	needs      need
	notInMulti bool

	plan func(name string, args []string) plan
	act  func(c *conn, args []string)
}

const many = math.MaxInt

func (c command) takes(args int) bool { return c.min <= args && args <= c.max }

var commands = map[string]command{
	"GET":      {min: 1, max: 1, needs: reading, plan: look(read, showValue)},
	"STRLEN":   {min: 1, max: 1, needs: reading, plan: look(read, showLength)},
	"TYPE":     {min: 1, max: 1, needs: reading, plan: look(probe, showType)},
	"GETRANGE": {min: 3, max: 3, needs: reading, plan: getRange},
	"MGET":     {min: 1, max: many, needs: reading, plan: each(read, showValue, list)},
	"EXISTS":   {min: 1, max: many, needs: reading, plan: each(probe, showFound, sum)},

	"SET":      {min: 2, max: many, needs: writing, plan: set},
	"SETNX":    {min: 2, max: 2, needs: writing, plan: setIfAllAbsent},
	"SETEX":    {min: 3, max: 3, needs: writing, plan: setExpiring("EX")},
	"PSETEX":   {min: 3, max: 3, needs: writing, plan: setExpiring("PX")},
	"MSET":     {min: 2, max: many, needs: writing, plan: setAll},
	"MSETNX":   {min: 2, max: many, needs: writing, plan: setIfAllAbsent},
	"GETSET":   {min: 2, max: 2, needs: writing, plan: getAnd(put)},
	"GETDEL":   {min: 1, max: 1, needs: writing, plan: getAnd(remove)},
	"GETEX":    {min: 1, max: many, needs: writing, plan: getAndExpire},
	"APPEND":   {min: 2, max: 2, needs: writing, plan: appendText},
	"SETRANGE": {min: 3, max: 3, needs: writing, plan: setRange},
	"DEL":      {min: 1, max: many, needs: writing, plan: each(remove, showFound, sum)},
	"UNLINK":   {min: 1, max: many, needs: writing, plan: each(remove, showFound, sum)},

	"INCR":           {min: 1, max: 1, needs: writing, plan: count(+1)},
	"DECR":           {min: 1, max: 1, needs: writing, plan: count(-1)},
	"INCRBY":         {min: 2, max: 2, needs: writing, plan: count(+1)},
	"DECRBY":         {min: 2, max: 2, needs: writing, plan: count(-1)},
	"INCRBYFLOAT":    {min: 2, max: 2, needs: writing, plan: countFraction},
	"CELLSTONE.TAKE": {min: 3, max: 5, needs: writing, plan: takeStock, notInMulti: true},

	"EXPIRE":      {min: 2, max: many, needs: writing, plan: expireBy("EX")},
	"PEXPIRE":     {min: 2, max: many, needs: writing, plan: expireBy("PX")},
	"EXPIREAT":    {min: 2, max: many, needs: writing, plan: expireBy("EXAT")},
	"PEXPIREAT":   {min: 2, max: many, needs: writing, plan: expireBy("PXAT")},
	"PERSIST":     {min: 1, max: 1, needs: writing, plan: persist},
	"TTL":         {min: 1, max: 1, needs: reading, plan: look(probe, showExpiry("EX"))},
	"PTTL":        {min: 1, max: 1, needs: reading, plan: look(probe, showExpiry("PX"))},
	"EXPIRETIME":  {min: 1, max: 1, needs: reading, plan: look(probe, showExpiry("EXAT"))},
	"PEXPIRETIME": {min: 1, max: 1, needs: reading, plan: look(probe, showExpiry("PXAT"))},

	"CELLSTONE.NEWCART":  inventoryCommand(0, 0, reading, newCart),
	"CELLSTONE.HOLD":     inventoryCommand(4, many, writing, holdCart),
	"CELLSTONE.PLACE":    inventoryCommand(2, many, writing, placeCart),
	"CELLSTONE.CANCEL":   inventoryCommand(1, 1, writing, cancelCart),
	"CELLSTONE.CART":     inventoryCommand(1, 1, reading, showCart),
	"CELLSTONE.STOCK":    inventoryCommand(1, 1, reading, showStock),
	"CELLSTONE.ADDSTOCK": inventoryCommand(3, 3, writing, addStock),

	"MULTI":   {act: (*conn).multi},
	"EXEC":    {act: (*conn).exec},
	"DISCARD": {act: (*conn).discard},
	"WATCH":   {min: 1, max: many, needs: reading, act: (*conn).watch},
	"UNWATCH": {act: (*conn).unwatch},

	"AUTH":   {min: 1, max: 2, needs: nothing, act: (*conn).auth, notInMulti: true},
	"HELLO":  {max: many, needs: nothing, act: (*conn).hello, notInMulti: true},
	"QUIT":   {max: many, needs: nothing, act: (*conn).quit},
	"CLIENT": {min: 1, max: many, act: (*conn).client, notInMulti: true},
	"PING":   {max: 1, plan: ping},
	"ECHO":   {min: 1, max: 1, plan: ping},
	"SELECT": {min: 1, max: 1, plan: selectDatabase},
	"INFO":   {max: many, plan: info},
	"CONFIG": {min: 1, max: many, plan: config},
}

// look plans a read of one key.
func look(kind stepKind, show func(entry) resp.Reply) func(string, []string) plan {
	return func(_ string, args []string) plan { return planOf(step{kind: kind, key: args[0], show: show}) }
}

// each plans the same step on any number of keys, of any tags.
func each(kind stepKind, show func(entry) resp.Reply, join func([]resp.Reply) resp.Reply) func(string, []string) plan {
	return func(_ string, keys []string) plan {
		p := plan{steps: make([]step, len(keys)), join: join, divisible: true}
		for i, key := range keys {
			p.steps[i] = step{kind: kind, key: key, show: show}
		}
		return p
	}
}

func list(replies []resp.Reply) resp.Reply { return resp.Array(replies...) }

func last(replies []resp.Reply) resp.Reply { return replies[len(replies)-1] }

func sum(replies []resp.Reply) resp.Reply {
	var total int64
	for _, reply := range replies {
		total += reply.Number()
	}
	return resp.Int(total)
}
