/* A cluster is restored again and again, each time from a backup of any cluster of its line, or as a drill. An unrelated cluster is
 * restored too. Any of them may answer at a client's addresses at any time. A restore's clocks may be far ahead, but then only its
 * own backups are restored afterwards. It judges whether the client moves to anything but a later cluster of its own line. */

#include "judge.pml"

mtype = {
	same_founder, /* The client follows only a cluster of its own line, */
	later,        /* which was restored later than its own, */
	no_fewer,     /* and which has no fewer ancestors. */
	quiet_drill   /* A drill gives no descent. */
};

#define CLUSTERS 6
#define FAR 100

/* Clusters are numbered in the order in which they were made. The first two are unrelated. */
byte founder[CLUSTERS], restored[CLUSTERS], ancestors[CLUSTERS];
bool drill[CLUSTERS];
byte made = 2, own, ahead, other;
bool cluster_right;

#define descends(c, from) (c == from || ancestors[c] > ancestors[from] && founder[c] == founder[from] && c > from)

init {
	founder[1] = 1;
end:
	do
	:: atomic { made < CLUSTERS ->
		select(other : 0 .. made - 1);
		if
		:: drill[other] || ahead != 0 && !descends(other, ahead)
		:: else ->
			founder[made] = founder[other];
			ancestors[made] = ancestors[other] + 1;
			restored[made] = made;
			if
			:: drill[made] = true
			:: ahead == 0 -> restored[made] = FAR; ahead = made
			:: skip
			fi;
			made++
		fi;
		other = 0 }
	:: atomic { made > 2 && own == 0 -> /* A new client begins at a restored cluster. */
		select(other : 2 .. made - 1);
		own = (drill[other] -> 0 : other);
		other = 0 }
	:: atomic {
		select(other : 0 .. made - 1);
		if
		:: other != own && ancestors[other] > 0 && (!drill[other] || !kept(quiet_drill)) &&
		   (founder[other] == founder[own] || !kept(same_founder)) &&
		   (restored[other] > restored[own] || !kept(later)) &&
		   (ancestors[other] >= ancestors[own] || !kept(no_fewer)) ->
			cluster_right = other > own && founder[other] == founder[own] && !drill[other];
			assert(cluster_right);
			own = other
		:: else
		fi;
		other = 0 }
	od
}
