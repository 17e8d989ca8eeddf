/*
 * The protocol of docs/internals/drops.md, for one drop in a fleet of N servers. Spin tries every
 * order of starts, crashes, pauses, lost disks, answers, newcomers and servers that are let go. Run
 * scripts/test-model.
 *
 * DISKS is 1 if the servers have disks, and 0 if they have only shared memory. PAUSES is 1 if they
 * may be paused, and LOSSES bounds how often one loses what it kept or gives it up. Each WITHOUT_
 * flag takes one rule away, and must then break the invariant. So must WITH_A_MAJORITY, which puts
 * votes in the place of the lease, and WITH_THE_LAST_RESORT, which is a known issue.
 *
 * A pause here is one that outlasts the lease. A shorter one leaves no time to let its server go.
 * Any server with a disk that is off or paused may be let go at any moment. A running one never is.
 *
 * Servers that run at the same time are not cut off from each other, and meet in less time than it
 * takes to start a process, to give up or to let a peer go.
 *
 * A server that is new, or has given up, is an outsider until it and a server of the first fleet
 * list each other, and it has been sent that server's drops. Outsiders among themselves are a second
 * fleet, which is left out. So is a drop at a server with no disk, once all the servers that listed
 * it have lost their rolls.
 */
#ifdef WITHOUT_BEING_LISTED
#define MUST_BE_LISTED false
#else
#define MUST_BE_LISTED DISKS
#endif
#ifdef WITHOUT_THE_HOUR
#define MAY_LET_GO true
#else
#define MAY_LET_GO DISKS
#endif

#ifdef WITH_A_MAJORITY /* A woken server needs half of its roll, and one of those to list it. */
#define WITHOUT_THE_LEASE
#define BACKS(k, i) (HAS(running & (open | unleased), k) && HAS(roll[k], i))
#define IS_BACKED(i) (BACKS(0, i) || BACKS(1, i) || BACKS(2, i) || BACKS(N - 1, i))
#define IS_OUTVOTED(i) (2 * COUNT(roll[i] & ~running) > COUNT(roll[i]) + 1 || !IS_BACKED(i))
#define WINS_VOTE(i) (2 * (COUNT(roll[i] & running) + 1) > COUNT(roll[i]) + 1)
#else
#define IS_OUTVOTED(i) false
#define WINS_VOTE(i) true
#endif
#ifdef IN_TWO_PAIRS /* Four servers have too many states, so one pair pauses and the other crashes. */
#define MAY_PAUSE(i) (i >= 2 && !confirmed)
#define MAY_CRASH(i) ((i < 2) != confirmed)
#define MAY_START(i) ((i < 2) == confirmed)
#define MAY_FORGET(i, j) (i < 2 && j >= 2 && !confirmed)
#else
#define MAY_PAUSE(i) PAUSES
#define MAY_CRASH(i) true
#define MAY_START(i) true
#define MAY_FORGET(i, j) true
#endif

#define FIRST(count) ((1 << (count)) - 1)
#define ONE(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define UNMET(i) (open & ~sameLine[i] & (HAS(outsiders, i) -> ~outsiders : FIRST(N)))
#define HAS_MET(i) (!HAS(open, i) || ((running & ~roll[i]) | UNMET(i)) == ONE(i))
#define ALL_HAVE_MET (HAS_MET(0) && HAS_MET(1) && HAS_MET(2) && HAS_MET(N - 1))
#define LISTS(k, i) (!HAS(outsiders, k) && HAS(roll[k], i))
#define IS_FORGOTTEN(i) (losses > 0 && !LISTS(0, i) && !LISTS(1, i) && !LISTS(2, i) && !LISTS(N - 1, i))
#define MAY_CONFIRM(i) \
  (MUST_BE_LISTED -> HAS(running & (open | unleased) & admitted, i) && !IS_OUTVOTED(i) : (HAS(running & ~outsiders, i) && !IS_FORGOTTEN(i)))
#define BOTH_OUTSIDERS (HAS(outsiders, i) && HAS(outsiders, j))
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define ALIVE (running | heard | unleased) /* A paused process differs from none only by these. */
#define ADD(set, i) set = (set) | ONE(i)
#define REMOVE(set, i) set = (set) & ~ONE(i)

/* Sets of servers. */
byte running;
byte open;      /* It is not away: it has had its proof, or has given up. */
byte admitted;  /* A member has said that it lists this server. That outlasts a restart. */
byte heard;     /* Its process has the drop. */
byte recorded;  /* Its next process would have the drop. */
byte old;       /* It may hold the value from before the drop. */
byte outsiders;
byte unleased;  /* It has been paused, and its disk still counts, since that rule is taken away. */

/* Each server's roll, and those on it that still have the lineage with which they are listed. */
byte roll[N];
byte sameLine[N];

/* Each waiting server's inquiry. */
byte awaited[N];
byte awaitedInLine[N];
byte answered[N];

bool confirmed;
byte losses;

/* The server that takes a step, and the peer that it deals with. */
byte i;
byte j;
byte each;

inline endInquiry() {
  awaited[i] = 0;
  awaitedInLine[i] = 0;
  answered[i] = 0
}

inline renewLineage() {
#ifndef WITHOUT_LINEAGES
  for (each : 0 .. N - 1) {
    REMOVE(sameLine[each], i);
    REMOVE(awaitedInLine[each], i)
  }
#endif
  ADD(outsiders, i);
  REMOVE(admitted, i)
}

inline discard() {
  losses++;
  renewLineage();
  old = (confirmed -> old & ~ONE(i) : old) /* Until the drop, it would fetch the value again. */
}

inline hear(hearers, teller) {
  heard = (HAS(heard, teller) -> heard | (hearers) : heard);
  recorded = (DISKS -> recorded : recorded | heard)
}

inline writeRoll() {
  recorded = recorded | (heard & ONE(i)) /* A disk keeps its changes in order. */
}

inline release() {
  assert(!confirmed || !HAS(old, i) || HAS(heard, i) || HAS(outsiders, i));
  ADD(open, i);
#ifdef WITHOUT_INHERITING
  roll[i] = 0;
#endif
  roll[i] = roll[i] | answered[i] | (running & ~ONE(i));
  sameLine[i] = sameLine[i] & roll[i];
  endInquiry()
}

inline stepAlone() {
  if
  :: MAY_PAUSE(i) && HAS(running, i) ->
    printf("%d is paused\n", i);
    REMOVE(running, i);
#ifdef WITHOUT_THE_LEASE
    unleased = unleased | (open & ONE(i));
#endif
    REMOVE(open, i);
    endInquiry()
  :: MAY_CRASH(i) && HAS(ALIVE, i) ->
    printf("%d crashes, or loses power\n", i);
    REMOVE(running, i);
    REMOVE(open, i);
    REMOVE(unleased, i);
    REMOVE(heard, i);
    endInquiry()
  :: !HAS(ALIVE, i) && losses < LOSSES ->
    printf("%d loses its disk or its shared memory\n", i);
    roll[i] = 0;
    sameLine[i] = 0;
    REMOVE(recorded, i);
    discard()
  :: MAY_START(i) && !HAS(running, i) && ALL_HAVE_MET ->
    printf("%d starts, or wakes\n", i);
    ADD(running, i);
    heard = heard | (recorded & ONE(i));
    awaited[i] = roll[i];
    awaitedInLine[i] = sameLine[i]
  :: HAS(running & heard & ~recorded, i) ->
    printf("%d syncs its disk\n", i);
    ADD(recorded, i)
  :: HAS(running & ~open, i) && answered[i] == awaited[i] ->
    printf("%d has heard every peer that it awaits\n", i);
    release()
  :: HAS(running & ~open, i) && losses < LOSSES ->
    printf("%d gives up, as it may at any time\n", i);
    discard();
    ADD(open, i);
    roll[i] = answered[i] | (running & ~ONE(i));
    sameLine[i] = 0;
    endInquiry()
#ifdef WITH_THE_LAST_RESORT
  :: HAS(open & ~admitted, i) && running == ONE(i) ->
    printf("%d has waited for ten minutes, and takes itself for the whole fleet\n", i);
    ADD(admitted, i)
#endif
  :: !confirmed && MAY_CONFIRM(i) ->
    printf("%d confirms the drop, which every running server hears\n", i);
    confirmed = true;
    heard = running;
    recorded = (DISKS -> ONE(i) : running)
  :: skip
  fi
}

inline stepWithPeer() {
  if
  :: HAS(running & awaited[i], j) && (!MUST_BE_LISTED || HAS(roll[j], i) || !HAS(awaitedInLine[i], j)) ->
    printf("%d is answered by %d\n", i, j);
    hear(ONE(i), j);
    if
    :: HAS(awaitedInLine[i] & open, j) -> ADD(answered[i], j); release()
    :: HAS(awaitedInLine[i] & ~open, j) ->
      ADD(answered[i], j);
#ifndef WITHOUT_PASSING_ON
      awaitedInLine[i] = awaitedInLine[i] | (sameLine[j] & ~awaited[i] & ~ONE(i));
      awaited[i] = awaited[i] | (roll[j] & ~ONE(i))
#endif
    :: else
    fi
  :: HAS(open, i) && HAS(running, j) ->
    printf("%d lists %d, and says so\n", i, j);
    ADD(roll[i], j);
    admitted = (DISKS && HAS(admitted, i) && HAS(open, j) && HAS(roll[j], i) -> admitted | ONE(j) : admitted)
  :: HAS(open, i) && !BOTH_OUTSIDERS && HAS(roll[i] & running & ~sameLine[i], j) && HAS(roll[j], i) ->
    printf("%d takes the lineage of %d, which lists it\n", i, j);
    writeRoll();
    ADD(sameLine[i], j)
  :: HAS(open & ~outsiders, i) && HAS(running & outsiders & sameLine[i], j) ->
    printf("%d has been sent the drops of %d\n", j, i);
    hear(ONE(j), i);
    REMOVE(outsiders, j);
    admitted = (DISKS -> admitted | ONE(j) : 0)
  :: MAY_LET_GO && MAY_FORGET(i, j) && HAS(open, i) && HAS(roll[i] & ~running, j) && WINS_VOTE(i) && ALL_HAVE_MET ->
    printf("%d lets %d go\n", i, j);
    writeRoll();
    REMOVE(roll[i], j);
    REMOVE(sameLine[i], j)
  :: skip
  fi
}

init {
  d_step { /* The first fleet is running, and the other servers have yet to be added. */
    running = FIRST(FOUNDERS);
    open = running;
    admitted = (DISKS -> running : 0);
    old = FIRST(N);
    outsiders = FIRST(N) & ~running;
    for (each : 0 .. FOUNDERS - 1) {
      roll[each] = running & ~ONE(each);
      sameLine[each] = roll[each]
    }
  }
  do
  :: atomic {
      !confirmed || (old & ~recorded) != 0 -> /* Otherwise no old value is left. */
      select(i : 0 .. N - 1);
      select(j : 0 .. N - 1);
      if
      :: i == j -> stepAlone()
      :: else -> stepWithPeer()
      fi;
      i = 0;
      j = 0;
      each = 0
    }
  od
}
