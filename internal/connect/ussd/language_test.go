package ussd_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// readsAll turns a screen's pages, each of which must fit a message in a wide alphabet.
func (s *session) readsAll(want ...string) *session {
	s.Helper()
	var whole []string
	for more := true; more; {
		text := string(s.screen[len("CON "):])
		if utf8.RuneCountInString(text) > 80 {
			s.Errorf("no handset can show %q", text)
		}
		text, more = strings.CutSuffix(text, "\n00 المزيد")
		if whole = append(whole, strings.Fields(strings.ReplaceAll(text, "\u200f", ""))...); more {
			s.sees("^CON ").types("00")
		}
	}
	for _, phrase := range want {
		if !strings.Contains(strings.Join(whole, " "), phrase) {
			s.Fatalf("after %q the pages are %q, want %q", s.inputs, whole, phrase)
		}
	}
	return s
}

func TestAMemberChoosesArabicAndTurningPagesPaysNothingMore(t *testing.T) {
	m := newMember(t)
	shop := m.Charter.FormatAddress(m.shop)
	m.dial("2580", "5").sees("CON 1 English\n2 العربية").types("2").readsAll("تم تعيين اللغة", "نموذج")
	m.dial().readsAll("أدخل رقمك السري")
	m.offer("1٠5").readsAll("هذا ليس مبلغا")
	m.offer("١٢٫٤").readsAll("دفع 12.40 KSD إلى Bram", shop, "1 ادفع 2 إلغاء").types("١").readsAll("تم دفع 12.40 KSD").types("00", "00").sees("^END تم دفع")
	m.has(87_60)

	m.dial("٢٥٨٠").sees("00 المزيد$").readsAll("الأخيرة: تم دفع 12.40 KSD", shop, "1 الرصيد", "5 اللغة").types("1").readsAll("87.60 KSD", "37.60 KSD")
	again := m.offer("12.4").sees("^CON انتبه").readsAll("9 ادفع مرة ثانية 2 إلغاء")
	m.has(87_60)
	again.types("9").readsAll("تم دفع")
	m.has(75_20)
	m.offer("40").types("1").readsAll("لم يدفع: 40.00 KSD", "فوق حدك اليومي").sees("^END")
	m.dial("2580", "3").readsAll("-12.40 "+shop, "+100.00 الخزينة").sees("^END")
	m.dial("2580", "5", "1").sees("^END The language is set.$")
}

func TestNoKeyAtAPageOfAnOutcomeMisreportsThePayment(t *testing.T) {
	m := newMember(t)
	m.FirstLanguage = "ar"
	m.submit = func(signed *order.Signed) (client.Receipt, error) {
		must(m.wallet.Submit(t.Context(), signed))(t)
		return client.Receipt{}, client.ErrUnknown
	}
	s := m.offer("12.4").types("1").sees("^CON لم يتأكد بعد")
	m.submit = nil
	s.readsAll("لم يتأكد بعد: 12.40 KSD", "ربما تم الدفع", "اتصل مجددا")
	s.inputs = s.inputs[:5]
	s.types("0").readsAll("تم دفع 12.40 KSD")
	m.has(87_60)
}

func TestTheGatewaysOwnLanguageHoldsUntilAMemberChooses(t *testing.T) {
	m := newMember(t)
	m.FirstLanguage = "ar"
	m.dial("1111").readsAll("المحاولات الباقية: 4").types("00").readsAll("المحاولات الباقية: 4")
	m.dial("2580", "5", "1")
	m.dial().sees("CON Enter your PIN")
	must(m.Remove(t.Context(), number))(t)
	m.dial().readsAll("هذا الهاتف غير مسجل")
}
