/* A group is led by one of two servers, which oust each other by turns. A third server tells a client that its primary is
 * ousted: only while that is true or, if it is a liar, at any time. The client then makes a detour to the standby. Replies are
 * late. It judges whom the client stops believing, and what false news costs, and not order: a detour is a request like any
 * other, which forward.pml covers. */

#include "judge.pml"

mtype = {
	standby_forwards, /* A standby that is asked by the latest route forwards, since a redirect would name the same primary. */
	discredit,        /* Values by a route that is older than the news show that the group never left. The teller is then ignored. */
	later_route,      /* Not so if the route is later: the primary may have got the group back. */
	earlier_request   /* Nor if the request is older than the news: its values may be from before the dismissal. */
};

#define EPOCHS 3
#define primary(e) ((e) % 2)

byte epoch, route, named; /* The group's epoch; that of the client's route; and that of the reply on its way. */
bool liar, ignored;
bool news, route_is_older, request_is_older; /* The client has news against its route's primary; and which came first. */
bool replying, values, detoured;
byte needless; /* Detours that were made while the route was the latest. */
bool as_before; /* The judge's verdict: the client is as well off as it was without news. */

inline ask() {
	detoured = news && route_is_older;
	request_is_older = false;
	named = epoch;
	if
	:: !detoured -> values = primary(route) == primary(epoch)
	:: detoured && route != epoch -> values = primary(route) != primary(epoch) /* The standby has the group, or redirects. */
	:: detoured && route == epoch ->
		values = kept(standby_forwards);
		needless++;
		as_before = values && needless <= 1;
		assert(as_before)
	fi;
	replying = true
}

inline take_reply() {
	replying = false;
	if
	:: named > route ->
		news = news && primary(named) == primary(route);
		route = named;
		route_is_older = route_is_older && !kept(later_route)
	:: else
	fi;
	if
	:: values && news && !(request_is_older && kept(earlier_request)) ->
		ignored = ignored || route_is_older && kept(discredit);
		news = false;
		as_before = liar || !ignored;
		assert(as_before)
	:: else
	fi
}

init {
	if :: liar = true :: skip fi;
end:
	do
	:: atomic { epoch < EPOCHS -> epoch++ }
	:: atomic { !news && !ignored && (liar || primary(route) != primary(epoch)) -> news = true; route_is_older = true; request_is_older = replying }
	:: atomic { !replying && needless <= 1 -> ask() }
	:: atomic { replying -> take_reply() }
	od
}
