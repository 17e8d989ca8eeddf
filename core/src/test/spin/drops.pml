/*
 * The protocol of docs/internals/drops.md, for one drop in a fleet of N servers. Spin tries every
 * order of starts, crashes, lost disks, answers and changes to the rolls. Run scripts/test-model.
 *
 * DISKS is 1 if the servers have disks, and 0 if they have only shared memory. Each WITHOUT_ flag
 * takes one rule away, and must then break the invariant.
 *
 * Servers that run at the same time are not cut off from each other, and meet in less time than it
 * takes to start a process, to give up or to let a peer go.
 *
 * A server that is new, or has given up, is an outsider until it and a server of the first fleet
 * list each other. Outsiders among themselves are a second fleet, which is left out. So is a drop
 * at a server with no disk, once all the servers that listed it have lost their rolls.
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

#define FIRST(count) ((1 << (count)) - 1)
#define ONE(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define UNMET(i) (open & ~sameLine[i] & (HAS(outsiders, i) -> ~outsiders : FIRST(N)))
#define HAS_MET(i) (!HAS(open, i) || ((running & ~roll[i]) | UNMET(i)) == ONE(i))
#define ALL_HAVE_MET (HAS_MET(0) && HAS_MET(1) && HAS_MET(2) && HAS_MET(N - 1))
#define LISTS(k, i) (!HAS(outsiders, k) && HAS(roll[k], i))
#define IS_FORGOTTEN(i) (losses > 0 && !LISTS(0, i) && !LISTS(1, i) && !LISTS(2, i) && !LISTS(N - 1, i))
#define MAY_CONFIRM(i) \
  (MUST_BE_LISTED -> HAS(open & listed, i) : (HAS(running & ~outsiders, i) && !IS_FORGOTTEN(i)))
#define BOTH_OUTSIDERS (HAS(outsiders, i) && HAS(outsiders, j))
#define ADD(set, i) set = (set) | ONE(i)
#define REMOVE(set, i) set = (set) & ~ONE(i)

/* Sets of servers. */
byte running;
byte open;      /* Its quarantine has ended. */
byte listed;    /* A peer has said that it lists this process. */
byte heard;     /* Its process has the drop. */
byte recorded;  /* Its next process would have the drop. */
byte old;       /* It may hold the value from before the drop. */
byte outsiders;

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
  ADD(outsiders, i)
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
  listed = (HAS(outsiders, i) -> listed : listed | ONE(i));
#ifdef WITHOUT_INHERITING
  roll[i] = 0;
#endif
  roll[i] = roll[i] | answered[i] | (running & ~ONE(i));
  sameLine[i] = sameLine[i] & roll[i];
  endInquiry()
}

inline stepAlone() {
  if
  :: HAS(running, i) ->
    printf("%d crashes, or loses power\n", i);
    REMOVE(running, i);
    REMOVE(open, i);
    REMOVE(listed, i);
    REMOVE(heard, i);
    endInquiry()
  :: !HAS(running, i) && losses < LOSSES ->
    printf("%d loses its disk or its shared memory\n", i);
    roll[i] = 0;
    sameLine[i] = 0;
    REMOVE(recorded, i);
    discard()
  :: !HAS(running, i) && ALL_HAVE_MET ->
    printf("%d starts\n", i);
    ADD(running, i);
    heard = heard | (recorded & ONE(i));
    awaited[i] = roll[i];
    awaitedInLine[i] = sameLine[i]
  :: HAS(heard & ~recorded, i) ->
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
    listed = (HAS(outsiders, i) -> listed : listed | ONE(j))
  :: HAS(open, i) && !BOTH_OUTSIDERS && HAS(roll[i] & running & ~sameLine[i], j) && HAS(roll[j], i) ->
    printf("%d takes the lineage of %d, which lists it and has heard its drops\n", i, j);
    hear(ONE(j) | open, i);
    writeRoll();
    ADD(sameLine[i], j);
    outsiders = (HAS(outsiders, i) -> outsiders : outsiders & ~ONE(j))
  :: MAY_LET_GO && HAS(open, i) && HAS(roll[i] & ~running, j) && ALL_HAVE_MET ->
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
    listed = running;
    old = FIRST(N);
    outsiders = old & ~running;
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
