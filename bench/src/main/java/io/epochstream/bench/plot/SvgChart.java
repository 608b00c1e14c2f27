package io.epochstream.bench.plot;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A line chart as SVG text. Elements are drawn in the order of the calls. */
final class SvgChart {
  private static final int WIDTH = 860;
  private static final int HEIGHT = 440;
  private static final int LEFT = 75;
  private static final int RIGHT = WIDTH - 40;
  private static final int TOP = 65;
  private static final int BOTTOM = HEIGHT - 50;
  private static final int CHARACTER_WIDTH = 7;

  /** From Okabe and Ito's palette for color-blind readers. */
  private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  private final StringBuilder elements = new StringBuilder();
  private final Axis xAxis;
  private final Axis yAxis;
  private int seriesCount;
  private double legendX = LEFT;

  record Point(double x, double y, boolean filled) {}

  SvgChart(String title, Axis xAxis, Axis yAxis) {
    this.xAxis = xAxis;
    this.yAxis = yAxis;
    addText(LEFT, 24, "font-size='15' font-weight='bold'", title);
    addText((LEFT + RIGHT) / 2.0, HEIGHT - 12, "text-anchor='middle'", xAxis.title());
    addVerticalText(18, (TOP + BOTTOM) / 2.0, "middle", yAxis.title());
    for (double tick : xAxis.ticks()) {
      addElement("<path d='M%.1f %dV%d' stroke='#eee'/>", toX(tick), TOP, BOTTOM);
      addText(toX(tick), BOTTOM + 17, "text-anchor='middle'", formatTick(tick));
    }
    for (double tick : yAxis.ticks()) {
      addElement("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, toY(tick), RIGHT);
      addText(LEFT - 6, toY(tick) + 4, "text-anchor='end'", formatTick(tick));
    }
  }

  void addSeries(String name, List<Point> points) {
    String color = COLORS.get(seriesCount++ % COLORS.size());
    addElement(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>",
        points.stream()
            .map(point -> String.format(Locale.ROOT, "%.1f,%.1f", toX(point.x()), toY(point.y())))
            .collect(Collectors.joining(" ")),
        color);
    points.forEach(point -> addMarker(toX(point.x()), toY(point.y()), color, point.filled()));
    addMarker(legendX + 4, 44, color, true);
    addText(legendX + 13, 48, "", name);
    legendX += 35 + CHARACTER_WIDTH * name.length();
  }

  /** Shades the interval from {@code fromX} to {@code toX}, at least as a thin line. */
  void addInterval(String label, double fromX, double toX) {
    addElement(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#e69f00' opacity='0.2'/>",
        toX(fromX), TOP, Math.max(2, toX(toX) - toX(fromX)), BOTTOM - TOP);
    addVerticalText(toX(fromX) - 4, TOP + 4, "end", label);
  }

  void addLimit(String label, double y) {
    addElement("<path d='M%d %.1fH%d' stroke='#444' stroke-dasharray='6 4'/>", LEFT, toY(y), RIGHT);
    addText(RIGHT - 4, toY(y) - 5, "text-anchor='end'", label);
  }

  String toSvg() {
    return """
        <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %s %s' font-family='sans-serif' font-size='12'>
        <rect width='100%%' height='100%%' fill='white'/>
        %s</svg>
        """
        .formatted(WIDTH, HEIGHT, elements);
  }

  private double toX(double value) {
    return LEFT + (RIGHT - LEFT) * xAxis.getPosition(value);
  }

  private double toY(double value) {
    return BOTTOM - (BOTTOM - TOP) * yAxis.getPosition(value);
  }

  private static String formatTick(double value) {
    return NumberFormat.getInstance(Locale.US).format(value);
  }

  private void addMarker(double x, double y, String color, boolean filled) {
    addElement(
        "<circle cx='%.1f' cy='%.1f' r='3' stroke='%s' fill='%s'/>",
        x, y, color, filled ? color : "white");
  }

  private void addVerticalText(double x, double y, String anchor, String text) {
    addText(-y, x, "transform='rotate(-90)' text-anchor='" + anchor + "'", text);
  }

  private void addText(double x, double y, String attributes, String text) {
    addElement(
        "<text x='%.1f' y='%.1f' %s>%s</text>",
        x, y, attributes, XmlEscapers.xmlContentEscaper().escape(text));
  }

  @FormatMethod
  private void addElement(String format, Object... arguments) {
    elements.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
