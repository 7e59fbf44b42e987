package raw

// list is a queue of calls that any of them can leave at once. Unlike container/list, it allocates nothing.
type list struct {
	first, last *Call
	length      int
}

// link is a call's place in a list.
type link struct {
	list           *list
	previous, next *Call
}

// take moves a call to the end of the list.
func (l *list) take(call *Call) {
	call.unlink()
	call.link = link{list: l, previous: l.last}
	if l.last == nil {
		l.first = call
	} else {
		l.last.next = call
	}
	l.last, l.length = call, l.length+1
}

func (k *link) unlink() {
	if k.list == nil {
		return
	}
	if k.previous == nil {
		k.list.first = k.next
	} else {
		k.previous.next = k.next
	}
	if k.next == nil {
		k.list.last = k.previous
	} else {
		k.next.previous = k.previous
	}
	k.list.length--
	*k = link{}
}
