//! The ways to be rejected.

use std::fmt;

/// Declares [`Rule`] from one table, so that a code, a number and a sentence stay together.
macro_rules! rules {
    ($($code:literal $name:ident $number:literal $reason:literal)*) => {
        /// The authorisation rule that rejected an event.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[repr(u8)]
        pub enum Rule {
            $(#[doc = concat!("Rule ", $number, ": ", $reason, ".")] $name = $code,)*
        }

        impl Rule {
            /// Every rule, in order of its code.
            pub const ALL: &[Rule] = &[$(Rule::$name),*];

            /// A stable number, never zero. Seals hash it, so a code must never be reused.
            pub const fn code(self) -> u8 {
                self as u8
            }

            /// The inverse of [`Rule::code`].
            pub const fn from_code(code: u8) -> Option<Rule> {
                match code {
                    $($code => Some(Rule::$name),)*
                    _ => None,
                }
            }

            /// Where the specification of room version 12 has the rule.
            pub const fn number(self) -> &'static str {
                match self {
                    $(Rule::$name => $number,)*
                }
            }

            /// What is wrong with the event.
            pub const fn reason(self) -> &'static str {
                match self {
                    $(Rule::$name => $reason,)*
                }
            }
        }
    };
}

rules! {
     1 FieldTooLong                "on size" "the sender, room ID, type or state key is longer than 255 bytes"
     2 CreateHasPrevEvents         "1.1"     "a create event has prev_events"
     3 CreateHasAuthEvents         "1.1"     "a create event has auth_events"
     4 CreateRoomId                "1.2"     "the room ID names another server than the creator's"
     5 CreateUnknownVersion        "1.3"     "a create event names an unknown room version"
     6 CreateWithoutCreator        "1.4 of versions 6 to 10" "a create event names no creator"
     7 CreateBadAdditionalCreators "1.4"     "additional_creators is not a list of user IDs"
     8 NoCreateEvent               "2"       "no accepted create event stands behind the event"
     9 DuplicateAuthEvent          "3.1"     "two auth_events have the same type and state key"
    10 UnexpectedAuthEvent         "3.2"     "one of the auth_events has no bearing on the event"
    11 RejectedAuthEvent           "3.3"     "one of the auth_events was itself rejected"
    12 NotFederated                "4"       "the room is closed to users of other servers"
    13 MemberMalformed             "5.1"     "a member event lacks a membership, or a state key that names a user"
    14 JoinForOther                "5.3.2"   "the sender joins someone else"
    15 JoinWhileBanned             "5.3.3"   "the sender is banned"
    16 JoinNotInvited              "5.3.4"   "the room is by invitation, and the sender has none"
    17 JoinNotAuthorised           "5.3.5.2" "no member who may invite has authorised this restricted join"
    18 JoinRuleForbids             "5.3.7"   "the join rule lets nobody in"
    19 ThirdPartyTargetBanned      "5.4.1.1" "the target of a third-party invite is banned"
    20 ThirdPartyMalformed         "5.4.1.3" "third_party_invite lacks a signed mxid and token"
    21 ThirdPartyOtherUser         "5.4.1.4" "the third-party invite is for another user"
    22 ThirdPartyUnknownToken      "5.4.1.5" "no third-party invite with this token is in the state"
    23 ThirdPartyOtherSender       "5.4.1.6" "someone else sent the third-party invite with this token"
    24 ThirdPartyBadSignature      "5.4.1.8" "no key of the third-party invite made the signature"
    25 InviteSenderNotJoined       "5.4.2"   "the sender invites without being in the room"
    26 InviteTargetJoinedOrBanned  "5.4.3"   "the invited user is in the room already, or banned"
    27 InvitePower                 "5.4.5"   "the sender's power level is too low to invite"
    28 LeaveNotPresent             "5.5.1"   "the sender leaves without being joined, invited or knocking"
    29 KickSenderNotJoined         "5.5.2"   "the sender kicks without being in the room"
    30 UnbanPower                  "5.5.3"   "the sender's power level is too low to lift a ban"
    31 KickPower                   "5.5.5"   "the sender's power level is too low to kick this user"
    32 BanSenderNotJoined          "5.6.1"   "the sender bans without being in the room"
    33 BanPower                    "5.6.3"   "the sender's power level is too low to ban this user"
    34 KnockRuleForbids            "5.7.1"   "the join rule does not allow knocking"
    35 KnockForOther               "5.7.2"   "the sender knocks for someone else"
    36 KnockWhilePresent           "5.7.4"   "the sender knocks while joined, invited or banned"
    37 UnknownMembership           "5.8"     "the membership is unknown"
    38 SenderNotJoined             "6"       "the sender is not in the room"
    39 ThirdPartyPower             "7.1"     "the sender's power level is too low to invite by a third party"
    40 SendPower                   "8"       "the sender's power level is too low for this type of event"
    41 StateKeyOfOtherUser         "9"       "the state key belongs to another user"
    42 LevelsWithoutStateKey       "10"      "power levels have no state key"
    43 LevelNotInteger             "10.1"    "a power level is not an integer"
    44 EventLevelsMalformed        "10.2"    "events or notifications does not map names to integers"
    45 UserLevelsMalformed         "10.3"    "users does not map user IDs to integers"
    46 LevelsListCreator           "10.4"    "users gives a room creator a power level"
    47 LevelAboveSender            "10.6"    "a level is changed from or to one above the sender's"
    48 EventLevelWasAboveSender    "10.7"    "an event or notification level above the sender's is changed"
    49 EventLevelAboveSender       "10.8"    "an event or notification level is set above the sender's"
    50 UserLevelNotBelowSender     "10.9"    "the level of a user who is not below the sender is changed"
    51 UserLevelAboveSender        "10.10"   "a user is raised above the sender"
    52 LevelUnreadable             "on levels before version 10" "a power level that the rules must read is no number"
}

impl Rule {
    /// Rejects by this rule unless `allowed`.
    #[inline]
    pub(crate) fn unless(self, allowed: bool) -> Result<(), Rule> {
        if allowed { Ok(()) } else { Err(self) }
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "rule {}: {}", self.number(), self.reason())
    }
}

impl std::error::Error for Rule {}
