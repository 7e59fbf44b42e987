/* The two promises, judged only from what one tenant's clients send and receive.
 * Only starts.pml and eras.pml have other assertions. */

/* Each model lists its rules. With -DDROP=rule, the model breaks that one rule. */
#ifndef DROP
#define DROP 0
#endif
#define kept(rule) (DROP != rule)

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define has(set, n) (((set) >> (n)) & 1)

int received; /* One bit for each timestamp. */
byte highest;

/* earlier is what highest was when the request was sent. */
inline receive(timestamp, earlier) {
	assert(!has(received, timestamp)); /* Never a duplicate. */
	assert(timestamp > earlier);       /* Never backward. */
	received = received | 1 << timestamp;
	highest = max(highest, timestamp)
}
